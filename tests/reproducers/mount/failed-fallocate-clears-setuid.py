# Bug: WRONG-67
# Seconds: 5
# Cores: 0.5
"""A `fallocate` or `copy_file_range` that the mount does not support clears setuid and setgid, or gives `EPERM`.

Before the first such call on a mount, the kernel sends a setattr without changes, which the mount takes for `chown(-1, -1)`.
Expected (C17): `EOPNOTSUPP` for every caller, and no effect.
--control: the file has neither bit.
"""

import ctypes
import errno
import os

from mount_support import LIBC, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer

MODE, OWNER_UID = 0o777 if IS_CONTROL else 0o6777, 1000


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
        results = []
        for uid in (OWNER_UID, OWNER_UID + 1):
            mount = cluster.start_mount()
            for function in (call_fallocate, call_copy_file_range):
                path = f"{mount}/s0/{function.__name__}-{uid}"
                os.mknod(path)
                os.truncate(path, 100)
                os.chown(path, OWNER_UID, OWNER_UID)
                os.chmod(path, MODE)
                number = cluster.wait_for_child(cluster.start_child(lambda: get_errno(function, path, uid)))
                results.append((errno.errorcode.get(number), oct(os.stat(path).st_mode & 0o7777)))
        print(f"errors and modes, of the owner and then of another user: {results}")
        return set(results) != {("ENOTSUP", oct(MODE))}


run_reproducer(main)
