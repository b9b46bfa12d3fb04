# Bug: WRONG-31
# Seconds: 5
# Cores: 1
"""A link that is added during an export splits two old, untouched hard links into separate files.

/s0/t/a and /s0/t/z are one file. The export waits for its reader, and /s0/t/m/d/d/.../new is linked meanwhile.
--control: the link is added before the export.
"""

import json
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

DEEP_DIRECTORY = "m" + "/d" * 100


def detect_bug():
    with Cluster() as cluster:
        records = [
            {"path": "a", "kind": "file"},
            {"path": "z", "kind": "hardlink", "target": "a"},
            {"path": DEEP_DIRECTORY, "kind": "directory"},
        ]
        # These records fill the pipe and the output buffer.
        cluster.import_records(records + [{"path": f"b{index:0200}", "kind": "file"} for index in range(900)], "/s0/t")
        link_command = f"fs ln /s0/t/a /s0/t/{DEEP_DIRECTORY}/new"
        if IS_CONTROL:
            cluster.run_command(link_command)
        export = cluster.start_command("export /s0/t", stdout=subprocess.PIPE, text=True)
        lines = [export.stdout.readline()]
        if not IS_CONTROL:
            cluster.run_command(link_command)
        lines += export.stdout.readlines()
        assert export.wait() == 0, "the export failed"
        cluster.run_command("import - /s0/copy", input="".join(lines))
        ids = [json.loads(cluster.run_command(f"fs stat /s0/copy/{name}").stdout)["id"] for name in "az"]
        print(f"last record: {lines[-1].strip()}\na and z are separate files in the copy: {ids[0] != ids[1]}")
        return ids[0] != ids[1]


run_reproducer(detect_bug)
