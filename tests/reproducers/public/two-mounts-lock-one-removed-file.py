# Bug: WRONG-94
# Expected failure: the second exclusive lock gave success
# Seconds: 3
# Cores: 0.5
"""Two mounts open a file after the service has freed it, here through `O_PATH` descriptors, and both lock it.

Expected: the second exclusive lock gives `EAGAIN`. With --control the file keeps its name.
"""

import fcntl
import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(replica_count=1) as cluster:
        paths = [f"{cluster.start_mount('--no-leases')}/s0/lock" for _ in range(2)]
        os.mknod(paths[0])
        references = [os.open(path, os.O_PATH) for path in paths]
        if not IS_CONTROL:
            os.unlink(paths[0])
        first, second = (os.open(f"/proc/self/fd/{reference}", os.O_RDWR) for reference in references)
        fcntl.flock(first, fcntl.LOCK_EX)
        result = try_call(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB) or "success"
        print(f"the second exclusive lock gave {result}")
        return result != "EAGAIN"


run_reproducer(main)
