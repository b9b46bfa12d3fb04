# Bug: WRONG-80
# Seconds: 5
# Cores: 1
"""The report of a write replaces an mtime that another mount has set after that write.

Expected: the mtime that the other mount has set. With --control an fsync follows the write.
"""

import os
import tempfile

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with tempfile.TemporaryDirectory() as data_directory, Cluster(replica_count=1) as cluster:
        options = f"--data-directory {data_directory}"
        paths = [f"{cluster.start_mount(options)}/s0/file" for _ in range(2)]
        descriptor = os.open(paths[0], os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(100))
        if IS_CONTROL:
            os.fsync(descriptor)
        os.utime(paths[1], (5, 5))
        os.close(descriptor)
        is_replaced = os.stat(paths[1]).st_mtime != 5
        print(f"mtime is replaced: {is_replaced}")
        return is_replaced


run_reproducer(main)
