# Bug: SECURITY-34
# Expected failure: has_capability: True
# Seconds: 5
# Cores: 1
"""A write with `O_APPEND` keeps `security.capability`, because the kernel removes it only on its cached path.

Expected: the write removes it. With --control the descriptor lacks `O_APPEND`.
"""

import os
import tempfile

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with tempfile.TemporaryDirectory() as data_directory, Cluster(replica_count=1) as cluster:
        options = f"--data-directory {data_directory}"
        path = f"{cluster.start_mount(options)}/s0/file"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND))
        os.setxattr(path, "security.capability", bytes.fromhex("0100000200200000") + bytes(12))
        os.write(descriptor, b"data")
        os.close(descriptor)
        has_capability = "security.capability" in os.listxattr(path)
        print(f"has_capability: {has_capability}")
        return has_capability


run_reproducer(main)
