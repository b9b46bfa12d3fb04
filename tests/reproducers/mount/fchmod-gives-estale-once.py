# Bug: WRONG-33
# Expected failure: fchmod gave ESTALE
# Seconds: 5
# Cores: 0.5
"""The first fchmod after another client's chgrp gives ESTALE.

The kernel may have removed the setgid bit for the old group, and the request does not show that.
--control: an fstat precedes the fchmod.
"""

import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(replica_count=1) as cluster:
        path, remote_path = (f"{cluster.start_mount()}/s0/file" for _ in range(2))
        os.mknod(remote_path)
        os.chown(remote_path, 1000, 50)
        descriptor = os.open(path, os.O_RDONLY)
        os.chown(remote_path, -1, 1000)
        if IS_CONTROL:
            os.fstat(descriptor)
        os.setegid(1000)
        os.seteuid(1000)
        result = try_call(os.fchmod, descriptor, 0o600)
        os.seteuid(0)
        print(f"fchmod gave {result or 'success'}")
        return result is not None


run_reproducer(main)
