# Bug: HANG-79
# Seconds: 20
# Cores: 2
"""`export /data | import - /data/snapshots/first` copies its own destination without end.

HANG-59 and HANG-68 by another input: only the import of a tree looks for its own marker in its source.
Expected: the import omits its destination and ends, as the import of the same tree through a mount does.
--control: the destination is outside /data.
"""

import json
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

DIRECTORY_COUNT, FILE_COUNT, MAX_COPY_COUNT = 2000, 10, 8


def main():
    with Cluster(shard_count=2) as cluster:
        paths = [f"run{run}/step{step}" for run in range(DIRECTORY_COUNT) for step in range(FILE_COUNT)]
        cluster.import_records([{"path": path, "kind": "file"} for path in paths], "/data")
        cluster.run_command("fs mkdir /data/snapshots")

        def get_inode_count():
            return json.loads(cluster.run_command("fs statfs").stdout)["inode_count"]

        initial_count = get_inode_count()
        destination = "/first" if IS_CONTROL else "/data/snapshots/first"
        exporter = cluster.start_command("export /data", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        importer = cluster.start_command(f"import - {destination}", stdin=exporter.stdout)
        limit = (1 + MAX_COPY_COUNT) * initial_count
        wait_until(lambda: importer.poll() is not None or get_inode_count() > limit, 120, 0.2)
        exit_code, copy_count = importer.poll(), get_inode_count() / initial_count - 1
        print(f"the import has the exit code {exit_code} after {copy_count:.1f} copies of {initial_count} inodes")
        return copy_count > 1.1 or exit_code not in (0, 5)


run_reproducer(main)
