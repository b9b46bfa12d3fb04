# Bug: WRONG-61
# Seconds: 5
# Cores: 0.5
"""`fchown(-1, -1)` keeps setuid while the file is open for writing.

Expected: mode 755, as on a local filesystem. --control: the file is open for reading.
"""

import os
import stat

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        path = f"{cluster.start_mount()}/s0/program"
        os.mknod(path)
        os.chmod(path, 0o4755)
        descriptor = os.open(path, os.O_RDONLY if IS_CONTROL else os.O_WRONLY)
        os.fchown(descriptor, -1, -1)
        mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
        print(f"mode after the chown: {mode:o}")
        return mode != 0o755


run_reproducer(main)
