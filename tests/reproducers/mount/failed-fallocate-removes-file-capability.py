# Bug: WRONG-71
# Seconds: 5
# Cores: 0.5
"""WRONG-67 remains for file capabilities: a refused `fallocate` or `copy_file_range` removes `security.capability`.

Before the first such call on a mount, the kernel sends a removexattr and a setattr without changes. The mount executes both.
Expected: `EOPNOTSUPP`, and no effect. --control: each call has already failed once on the mount, on another file.
"""

import ctypes
import os
import struct

from mount_support import LIBC, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer

CAP_NET_RAW_VALUE = struct.pack("<5I", 0x2000001, 1 << 13, 0, 0, 0)


def call_fallocate(descriptor):
    if LIBC.fallocate(descriptor, 0, ctypes.c_long(0), ctypes.c_long(10)):
        raise OSError(ctypes.get_errno(), "fallocate")


def call_copy_file_range(descriptor):
    os.copy_file_range(descriptor, descriptor, 1, 0, 5)


def get_errno(function, path, uid):
    set_user(uid)
    try:
        function(os.open(path, os.O_RDWR))
    except OSError as error:
        return error.errno


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        is_removed = False
        for uid in (0, 1000):
            mount = cluster.start_mount()
            for function in (call_fallocate, call_copy_file_range):
                for suffix in ("first", "second")[: 1 + IS_CONTROL]:
                    path = f"/s0/{function.__name__}-{uid}-{suffix}"
                    cluster.run_command(f"fs create -m 777 {path}")
                    cluster.run_command(f"fs truncate 100 {path}")
                    os.setxattr(f"{mount}{path}", "security.capability", CAP_NET_RAW_VALUE)
                    number = cluster.wait_for_child(cluster.start_child(lambda: get_errno(function, f"{mount}{path}", uid)))
                names = cluster.run_command(f"fs listxattr {path}").stdout.split()
                print(f"{function.__name__} by uid {uid}: {os.strerror(number)}; extended attributes: {names}")
                is_removed |= not names
        return is_removed


run_reproducer(main)
