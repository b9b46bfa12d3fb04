# Bug: SECURITY-11
# Seconds: 5
# Cores: 0.5
"""A former owner's fchown fails with EPERM, but removes `security.capability` from what is now root's file.

User 1000 has its file open. On a second mount, root takes the file, sets mode 700, and gives it a capability. The
kernel checks the fchown against the old owner, and the mount removes the attribute as root. Only then does the
service refuse the caller.
--control: an fstat precedes the fchown, so the kernel refuses it.
"""

import os
import struct

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

XATTR_NAME, CAPABILITY = "security.capability", struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def main():
    with Cluster() as cluster:
        path, remote_path = (f"{cluster.start_mount()}/s0/file" for _ in range(2))
        os.mknod(remote_path, 0o644)
        os.chown(remote_path, 1000, 1000)
        os.setegid(1000)
        os.seteuid(1000)
        descriptor = os.open(path, os.O_RDONLY)
        os.seteuid(0)
        os.chown(remote_path, 0, 0)
        os.chmod(remote_path, 0o700)
        os.setxattr(remote_path, XATTR_NAME, CAPABILITY)
        os.seteuid(1000)
        if IS_CONTROL:
            os.fstat(descriptor)
        result = try_call(os.fchown, descriptor, -1, 1000)
        os.seteuid(0)
        assert result == "EPERM", f"fchown gave {result}"
        actual = try_call(os.getxattr, remote_path, XATTR_NAME)
        print(f"fchown gave {result}; the capability is then {actual}")
        return actual != CAPABILITY


run_reproducer(main)
