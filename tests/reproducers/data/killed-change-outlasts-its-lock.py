# Bug: LOSS-96
# Seconds: 15
# Cores: 0.5
"""A holder is killed in a `fallocate` that takes longer than `--timeout`, as on a slow file server. Another mount waits
for the lock, writes and syncs. The lock is first on the file itself, and then on a separate lock file.

Expected: the file keeps the next holder's contents. With --control the holder is not killed.
"""

import os
import signal

from data_helpers import start_data_mounts, write_file
from lock_support import delay_fallocate, has_lost_new_contents, open_locked, punch_hole, write_as_next_holder
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S = 3


def punch_hole_under_lock(path, lock_path):
    open_locked(lock_path)
    punch_hole(os.open(path, os.O_RDWR))


def main():
    results = []
    with start_data_mounts(1) as (cluster, (second,)):
        first = cluster.start_mount(f"--data-directory {cluster.data_directory} --timeout {TIMEOUT_S}")
        path = f"{second}/s0/file"
        for lock_name in ("s0/file", "s0/lock"):
            write_file(path, b"old holder")
            with delay_fallocate(first, TIMEOUT_S + 2) as wait_for_stall:
                pid = cluster.start_child(lambda: punch_hole_under_lock(f"{first}/s0/file", f"{first}/{lock_name}"))
                wait_for_stall()
                if not IS_CONTROL:
                    os.kill(pid, signal.SIGKILL)
                write_as_next_holder(path, f"{second}/{lock_name}")
            results.append(has_lost_new_contents(path))
    return any(results)


run_reproducer(main)
