# Bug: WRONG-24
# Seconds: 5
# Cores: 1
"""On a mount, the owner of a file with file capabilities can neither truncate it nor change its group.

Root sets security.capability on a file of user 1000, as `setcap` does. Expected, by the checks of setattr and as on
a local filesystem: the owner's truncate and chgrp succeed. With the bug: EPERM, because the kernel first removes the
attribute as that user.
--control: the file has no capability.
"""

import os
import struct

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

VFS_CAP_REVISION_2, CAP_NET_RAW = 0x02000000, 13


def change_files(directory):
    os.chdir(directory)
    for name in ("first", "second"):
        os.mknod(name)
        os.chown(name, 1000, 1000)
        if not IS_CONTROL:
            os.setxattr(name, "security.capability", struct.pack("<5I", VFS_CAP_REVISION_2, 1 << CAP_NET_RAW, 0, 0, 0))
    set_user(1000, [2000])
    errors = [try_call(os.truncate, "first", 0), try_call(os.chown, "second", -1, 2000)]
    print(f"  errors of truncate and chgrp: {errors}")
    return int(any(errors))


def main():
    with Cluster() as cluster:
        mount = cluster.start_mount()
        print("local filesystem:")
        assert cluster.wait_for_child(cluster.start_child(lambda: change_files(cluster.directory))) == 0
        print("mount:")
        return cluster.wait_for_child(cluster.start_child(lambda: change_files(f"{mount}/s0")))


run_reproducer(main)
