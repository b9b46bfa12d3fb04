# Bug: WRONG-25
# Seconds: 5
# Cores: 1
"""An import call whose new inodes exceed 48 KiB of variable bytes fails with E2BIG.

A program on the client library imports 7 files with one 16,000-byte extended attribute each.

Expected: E2BIG. With the bug: EINVAL, because the library replaces a call above 96 KiB by an empty one.
With --control the call has 4 files.
"""

import subprocess

from reproducer import IS_CONTROL, build_library_command, run_reproducer
from transactions_support import Cluster


def main():
    with Cluster(shard_count=1, replica_count=1) as cluster:
        output = subprocess.run(
            build_library_command("import_large_files", cluster.cluster_directory, 4 if IS_CONTROL else 7),
            check=True,
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
        print("import:", output.strip())
        return int("E2BIG" not in output)


run_reproducer(main)
