# Bug: WRONG-71
# Expected failure: ^fallocate gave ENOTSUP, and left the extended attributes \[\]$
# Seconds: 5
# Cores: 0.5
"""If the mount's process may not search the root, the first `fallocate` fails but removes `security.capability`.

Expected: `EOPNOTSUPP`, and no effect. With --control the root has mode 755.
"""

import ctypes
import errno
import os
import struct

from mount_support import LIBC, WITHOUT_OVERRIDES, Cluster
from reproducer import IS_CONTROL, run_reproducer

VFS_CAP_REVISION_2, CAP_NET_RAW = 0x02000000, 13


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        cluster.run_command("fs chown 1000:1000 /")
        cluster.run_command(f"fs chmod {755 if IS_CONTROL else 700} /")
        descriptor = os.open(f"{cluster.start_mount(wrapper=WITHOUT_OVERRIDES)}/s0/file", os.O_CREAT | os.O_RDWR)
        os.setxattr(descriptor, "security.capability", struct.pack("<5I", VFS_CAP_REVISION_2, 1 << CAP_NET_RAW, 0, 0, 0))
        assert LIBC.fallocate(descriptor, 0, ctypes.c_long(0), ctypes.c_long(10)) == -1
        errno_name = errno.errorcode[ctypes.get_errno()]
        names = cluster.run_command("fs listxattr /s0/file").stdout.split()
        print(f"fallocate gave {errno_name}, and left the extended attributes {names}")
        return not names


run_reproducer(main)
