# Bug: WRONG-24
# Expected failure: ^ftruncate gave EPERM$
# Seconds: 5
# Cores: 0.5
"""On a mount that cannot inspect its callers, a user cannot truncate a foreign, read-only file with capabilities.

Expected, as on a local filesystem: its writable descriptor permits it. With --control the mount sees its callers.
"""

import os
import struct

from mount_support import IN_PID_NAMESPACE, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

VFS_CAP_REVISION_2, CAP_NET_RAW = 0x02000000, 13


def truncate_file(descriptor):
    set_user(1000)
    error = try_call(os.ftruncate, descriptor, 5)
    print(f"ftruncate gave {error}", flush=True)
    return int(error is not None)


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        path = f"{cluster.start_mount(wrapper='' if IS_CONTROL else IN_PID_NAMESPACE)}/s0/file"
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o644)
        os.setxattr(path, "security.capability", struct.pack("<5I", VFS_CAP_REVISION_2, 1 << CAP_NET_RAW, 0, 0, 0))
        return cluster.wait_for_child(cluster.start_child(lambda: truncate_file(descriptor)))


run_reproducer(main)
