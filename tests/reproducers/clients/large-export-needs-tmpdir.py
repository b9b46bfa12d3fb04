# Bug: OTHER-62
# Seconds: 10
# Cores: 2
"""An export whose paths exceed 128 MiB fails if it cannot create a file under TMPDIR.

Expected: it lists every file and the hard link. --control: TMPDIR exists.
"""

import collections
import json
import os
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, DEPTH = 6000, 100


def main():
    with Cluster(disk="file", options="--replicas 1") as cluster:
        records = [{"path": f"source/{index}", "kind": "file"} for index in range(FILE_COUNT)]
        records.append({"path": "source/link", "kind": "hardlink", "target": "source/999"})
        cluster.import_records(records, "/files")
        session = cluster.start_batch()
        # Each round moves the files one level down, with short paths.
        for _ in range(DEPTH):
            assert session.execute_request("mkdir", path="/next")["ok"]
            assert session.execute_request("rename", path="/files", to=f"/next/{'d' * 250}")["ok"]
            assert session.execute_request("rename", path="/next", to="/files")["ok"]
        environment = os.environ | {"TMPDIR": cluster.directory if IS_CONTROL else f"{cluster.directory}/absent"}
        export = cluster.start_command("export /files", stdout=subprocess.PIPE, env=environment)
        counts = collections.Counter(json.loads(line)["kind"] for line in export.stdout)
        print(f"exit code {export.wait()}, records {dict(counts)}")
        return (export.returncode, counts["file"], counts["hardlink"]) != (0, FILE_COUNT, 1)


run_reproducer(main)
