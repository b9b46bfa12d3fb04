# Bug: LOSS-67
# Expected failure: contents: b'second'
# Seconds: 2
# Cores: 0.5
"""On a mount that cannot inspect its callers, a write with `RWF_APPEND` overwrites what another mount has appended since the open.

Expected: the file has both writes. With --control the mount sees its callers.
"""

import os

from data_helpers import read_file, start_data_mounts
from mount_support import IN_PID_NAMESPACE
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts(1) as (cluster, (other_mount,)):
        mount = cluster.start_mount(f"--data-directory {cluster.data_directory}", wrapper="" if IS_CONTROL else IN_PID_NAMESPACE)
        descriptor = os.open(f"{mount}/s0/file", os.O_WRONLY | os.O_CREAT)
        with open(f"{other_mount}/s0/file", "ab") as file:
            file.write(b"first")
        os.pwritev(descriptor, [b"second"], 0, os.RWF_APPEND)
        os.close(descriptor)
        contents = read_file(f"{other_mount}/s0/file")
    print(f"contents: {contents!r}")
    return contents != b"firstsecond"


run_reproducer(main)
