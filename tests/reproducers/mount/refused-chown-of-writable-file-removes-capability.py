# Bug: SECURITY-12
# Seconds: 5
# Cores: 0.5
"""A former owner's chown of /proc/self/fd/N fails with EPERM, but removes `security.capability` from root's file.

The fix of SECURITY-11 recognizes only fchown and fchownat, and takes the system call chown for a truncation. The
caller must be able to write the file, so it gains no access, but a refused call has an effect.
--control: the call is fchown.
"""

import os
import struct

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer

XATTR_NAME, CAPABILITY = "security.capability", struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def change_group(descriptor):
    set_user(1000)
    return int(try_call(os.chown, descriptor if IS_CONTROL else f"/proc/self/fd/{descriptor}", -1, 1000) != "EPERM")


def main():
    with Cluster(disk="file") as cluster:
        path, remote_path = (f"{cluster.start_mount()}/s0/file" for _ in range(2))
        os.mknod(remote_path, 0o644)
        os.chown(remote_path, 1000, 1000)
        descriptor = os.open(path, os.O_RDONLY)
        os.chown(remote_path, 0, 1000)
        os.chmod(remote_path, 0o775)
        os.setxattr(remote_path, XATTR_NAME, CAPABILITY)
        require(cluster.wait_for_child(cluster.start_child(lambda: change_group(descriptor))) == 0, "expected EPERM")
        actual = try_call(os.getxattr, remote_path, XATTR_NAME)
        print(f"the call gave EPERM; the capability is then {actual}")
        return actual != CAPABILITY


run_reproducer(main)
