# Bug: WRONG-37
# Seconds: 15
# Cores: 0.5
"""On a caching mount, a chmod through a descriptor still gives ESTALE in each repetition after another client's chgrp.

The fix of WRONG-33 recognizes only the system call fchmod. fchmodat2 with AT_EMPTY_PATH and chmod of /proc/self/fd/N,
the two ways to change an O_PATH descriptor, fail long after the cache has expired, on a root mount.
--control: the mount has no leases.
"""

import ctypes
import errno
import os
import time

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer

SYS_FCHMODAT2, AT_EMPTY_PATH, CALL_COUNT = 452, 0x1000, 4


def call_fchmodat2(descriptor):
    if LIBC.syscall(SYS_FCHMODAT2, descriptor, b"", 0o600, AT_EMPTY_PATH):
        return errno.errorcode[ctypes.get_errno()]


def call_chmod(descriptor):
    return try_call(os.chmod, f"/proc/self/fd/{descriptor}", 0o600)


def repeat_call(function, path, remote_path):
    set_user(1000)
    descriptor = os.open(path, os.O_RDWR)
    os.chown(remote_path, -1, 1000)
    results = [time.sleep(1) or function(descriptor) for _ in range(CALL_COUNT)]
    print(f"{function.__name__}: {results}", flush=True)
    return int(any(results[1:]))


def main():
    with Cluster(disk="file") as cluster:
        mounts = cluster.start_mount("--no-leases" if IS_CONTROL else ""), cluster.start_mount()
        exit_codes = []
        for function in call_fchmodat2, call_chmod:
            path, remote_path = (f"{mount}/s0/{function.__name__}" for mount in mounts)
            os.mknod(remote_path, 0o644)
            os.chown(remote_path, 1000, 50)
            exit_codes.append(cluster.wait_for_child(cluster.start_child(lambda: repeat_call(function, path, remote_path))))
        require(set(exit_codes) <= {0, 1}, f"the children exited with {exit_codes}")
        return any(exit_codes)


run_reproducer(main)
