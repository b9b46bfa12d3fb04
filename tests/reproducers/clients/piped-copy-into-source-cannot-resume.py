# Bug: OTHER-59
# Seconds: 10
# Cores: 2
"""An interrupted `export /data | import - /data/backup` never resumes, although nothing else has changed /data.

The repetition's listing begins with the entries of `backup`. The import omits those, but only after it has computed the
digests of its first 2,048 entries, so it takes the pipe for another source.
Expected (O36): the repetition finishes, with exit code 5 for the omitted destination.
--control: the name of the destination sorts last.
"""

import json
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

DESTINATION = "/data/snapshot" if IS_CONTROL else "/data/backup"


def main():
    with Cluster(shard_count=2, disk="file", options="--replicas 1") as cluster:
        paths = [f"run{run}/step{step}" for run in range(6000) for step in range(10)]
        cluster.import_records([{"path": path, "kind": "file"} for path in paths], "/data")

        def get_inode_count():
            return json.loads(cluster.run_command("fs statfs").stdout)["inode_count"]

        def start_copy():
            exporter = cluster.start_command("export /data", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            importer = cluster.start_command(f"import - {DESTINATION}", stdin=exporter.stdout, stderr=subprocess.PIPE)
            exporter.stdout.close()
            return importer

        initial_count, importer = get_inode_count(), start_copy()
        require(wait_until(lambda: get_inode_count() > initial_count + 5000, 60, 0.01), "the import has not begun")
        importer.terminate()
        require(importer.wait() not in (0, 5), "the import has finished")
        importer = start_copy()
        errors = importer.communicate()[1].decode()
        print(f"the repetition exited with {importer.returncode}: {errors.strip()}")
        return importer.returncode != 5


run_reproducer(main)
