# Bug: HANG-68
# Race: the reader must examine the destination before its marker is written
# Seconds: 30
# Cores: 2
"""An import through a mount copies its own destination, if that empty directory existed before the import.

The reader examines the destination before the marker is written, and lists it after it has been filled.
Expected (import.md, Omissions; HANG-59): the destination is omitted, and no entry appears below copy/copy.
--control: the import creates the destination.
"""

import json
import subprocess

from mount_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer

DIRECTORY_COUNT, FILE_COUNT, TIMEOUT_S = 30, 1000, 60


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        options = ["--cluster", cluster.cluster_directory]
        records = [{"path": f"data-{d}/{f}", "kind": "file"} for d in range(DIRECTORY_COUNT) for f in range(FILE_COUNT)]
        listing = "".join(json.dumps(record) + "\n" for record in records)
        subprocess.run([BINARY, "import", "-", "/tree", *options], input=listing, text=True, check=True)
        if not IS_CONTROL:
            cluster.run_command("fs mkdir /tree/copy")
        mount = cluster.start_mount()
        try:
            command = [BINARY, "import", f"{mount}/tree", "/tree/copy", *options]
            result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
            print(
                f"exit code {result.returncode}: {result.stdout}",
                [line for line in result.stderr.splitlines() if "omitted" in line][:4],
            )
        except subprocess.TimeoutExpired:
            print(f"the import did not end within {TIMEOUT_S} s")
        paths = [json.loads(line)["path"] for line in cluster.run_command("export /tree/copy").stdout.splitlines()]
        nested_count = sum(path.startswith("copy/") for path in paths)
        depth = max(path.split("/").count("copy") for path in paths)
        print(
            f"{len(records)} files in the source, {len(paths)} entries in the copy, {nested_count} in {depth} nested copies"
        )
        return nested_count > 0


run_reproducer(main)
