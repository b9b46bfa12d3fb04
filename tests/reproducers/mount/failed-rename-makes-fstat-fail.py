# Bug: WRONG-62
# Seconds: 5
# Cores: 0.5
"""After a rename into a removed directory has used up the kernel's retry, the next fstat of that directory gives ENOENT.

Another client removes /s0/old/job/sub and moves job. A thread then renames job into its descriptor of sub.
Expected: the rename gives ENOENT, and fstat succeeds. --control: job is not moved.
"""

import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        mount = cluster.start_mount()
        os.makedirs(f"{mount}/s0/old/job/sub")
        os.mkdir(f"{mount}/s0/new")
        descriptor = os.open(f"{mount}/s0/old/job/sub", os.O_RDONLY)
        cluster.run_command("fs rmdir /s0/old/job/sub")
        if not IS_CONTROL:
            cluster.run_command("fs mv /s0/old/job /s0/new/job")
        source = f"{mount}/s0/{'old' if IS_CONTROL else 'new'}/job"
        rename_result = try_call(os.rename, source, "name", dst_dir_fd=descriptor)
        link_count = try_call(lambda: os.fstat(descriptor).st_nlink)
        print(f"rename gave {rename_result}, and fstat {link_count}")
        return (rename_result, link_count) != ("ENOENT", 0)


run_reproducer(main)
