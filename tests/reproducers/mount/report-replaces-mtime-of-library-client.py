# Bug: WRONG-80
# Expected failure: mtime is replaced: True
# Race: the other client's call ends within 1 s after the write
# Seconds: 2
# Cores: 0.5
"""The report of a write replaces an mtime that a client without the data directory has set after that write.

Expected: the mtime that was set. With --control an fsync follows the write.
"""

import os

from data_helpers import start_data_mounts
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts(1) as (cluster, (mount,)):
        other_path = f"{cluster.start_mount()}/s0/file"
        descriptor = os.open(f"{mount}/s0/file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(100))
        if IS_CONTROL:
            os.fsync(descriptor)
        os.utime(other_path, (5, 5))
        os.close(descriptor)
        is_replaced = os.stat(other_path).st_mtime != 5
    print(f"mtime is replaced: {is_replaced}")
    return is_replaced


run_reproducer(main)
