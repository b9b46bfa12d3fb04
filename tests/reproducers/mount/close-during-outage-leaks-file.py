# Bug: OTHER-1
# Seconds: 150
# Cores: 0.5
"""A file that is closed during an outage longer than the mount's timeout is never reclaimed while the mount is in use.

The mount has 20 files and a log file open. The shard loses power, the 20 files are closed, and the shard returns.
They are then removed. Expected: the inode count falls by 20, since nobody has them open. With the bug: it has not
fallen 140 s later.
--control: the same outage, but the files are closed after it.
"""

import os
import time

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

TIMEOUT_S, FILE_COUNT, RECLAIM_TIMEOUT_S = 3, 20, 140


def main():
    with Cluster() as cluster:
        mount = cluster.start_mount(f"--timeout {TIMEOUT_S}")
        os.open(f"{mount}/s0/log", os.O_CREAT | os.O_WRONLY)
        expected_count = cluster.get_inode_count()
        paths = [f"{mount}/s0/file-{index}" for index in range(FILE_COUNT)]
        descriptors = [os.open(path, os.O_CREAT | os.O_WRONLY) for path in paths]
        cluster.inject_fault("power-loss", 0)
        while descriptors and not IS_CONTROL:
            os.close(descriptors.pop())
        time.sleep(TIMEOUT_S + 2)
        cluster.inject_fault("power-on", 0)
        cluster.run_command("fs touch /s0")
        while descriptors:
            os.close(descriptors.pop())
        for path in paths:
            os.unlink(path)
        start = time.monotonic()
        is_reclaimed = wait_until(lambda: cluster.get_inode_count() == expected_count, RECLAIM_TIMEOUT_S, 1)
        print(
            f"{time.monotonic() - start:.0f} s after the removal: {cluster.get_inode_count()} inodes, expected {expected_count}"
        )
        return int(not is_reclaimed)


run_reproducer(main)
