# Bug: WRONG-18
# Expected failure: results of flock: \[None, None\]
# Seconds: 5
# Cores: 1
"""Two mounts both get an exclusive `flock` on one directory, because the kernel grants it without asking the mount.

Expected: at least one request fails. With --control the lock is on a file.
"""

import fcntl
import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster() as cluster:
        cluster.run_command("fs create /s0/file")
        path = "s0/file" if IS_CONTROL else "s0"
        descriptors = [os.open(f"{cluster.start_mount()}/{path}", os.O_RDONLY) for _ in range(2)]
        errors = [try_call(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) for descriptor in descriptors]
        print(f"results of flock: {errors}")
        return not any(errors)


run_reproducer(main)
