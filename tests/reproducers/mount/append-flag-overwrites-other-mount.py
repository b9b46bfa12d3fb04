# Bug: LOSS-67
# Seconds: 5
# Cores: 1
"""A write with `RWF_APPEND` overwrites what another mount has appended since the open.

Expected: the file has both writes. With --control the descriptor has `O_APPEND`.
"""

import os
import tempfile

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with tempfile.TemporaryDirectory() as data_directory, Cluster(replica_count=1) as cluster:
        options = f"--data-directory {data_directory}"
        paths = [f"{cluster.start_mount(options)}/s0/file" for _ in range(2)]
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT | (os.O_APPEND if IS_CONTROL else 0))
        with open(paths[1], "ab") as file:
            file.write(b"first")
        os.pwritev(descriptor, [b"second"], 0, os.RWF_APPEND)
        os.close(descriptor)
        with open(paths[1], "rb") as file:
            contents = file.read()
        print(f"contents: {contents!r}")
        return contents != b"firstsecond"


run_reproducer(main)
