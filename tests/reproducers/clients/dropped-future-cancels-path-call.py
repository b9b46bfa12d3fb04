# Bug: OTHER-4
# Seconds: 5
# Cores: 1
"""Dropping the future of a started call by path cancels the call.

Expected (client.md, Rust: dropping a future does not cancel its operation): the file is created.
With --control the call is by inode id.
"""

import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, build_library_command, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        subprocess.run(
            build_library_command("drop_creates", cluster.cluster_directory, "id" if IS_CONTROL else "path"), check=True
        )
        file_count = len(cluster.run_command("fs ls /s0").stdout.split())
        print(f"{file_count} of 10 files exist")
        return file_count != 10


run_reproducer(detect_bug)
