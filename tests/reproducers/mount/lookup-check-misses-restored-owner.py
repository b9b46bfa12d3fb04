# Bug: SECURITY-29
# Expected failure: b'secret': [1-9]
# Race: two mutations must execute between two reads of the mount, twice in one call
# Seconds: 15
# Cores: 2
"""After `unshare -Ur`, the owner of a file with mode 0 reads an extended attribute that exists only while root owns that file.

Root repeats: chown to root, set `user.secret`, remove it, chown back. The user's mount is paused for a few milliseconds
around each change. Expected: the user never gets the value. With --control the user has no user namespace.
"""

import collections
import os
import pathlib
import random
import signal
import time

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT, PR_SET_DUMPABLE, CLONE_NEWUSER = 10, 6, 4, 0x10000000


def change_repeatedly(path, mount_pid):
    steps = [
        (lambda: os.chown(path, 0, 0), lambda: os.setxattr(path, "user.secret", b"secret")),
        (lambda: os.removexattr(path, "user.secret"), lambda: os.chown(path, 1000, 1000)),
    ]
    while True:
        for changes in steps:
            time.sleep(random.uniform(0, 0.003))
            os.kill(mount_pid, signal.SIGSTOP)
            time.sleep(0.003)
            for change in changes:
                change()
            os.kill(mount_pid, signal.SIGCONT)
        time.sleep(0.02)


def read_repeatedly(descriptor):
    set_user(1000)
    if not IS_CONTROL:
        LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
        assert LIBC.unshare(CLONE_NEWUSER) == 0
        for name, content in [("uid_map", "0 1000 1"), ("setgroups", "deny"), ("gid_map", "0 1000 1")]:
            pathlib.Path("/proc/self", name).write_text(content)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        counts[try_call(os.getxattr, descriptor, "user.secret")] += 1
    print(dict(counts), flush=True)
    return int(b"secret" in counts)


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        reader_path, writer_path = (f"{mount}/s0/file" for mount in mounts)
        os.mknod(writer_path, 0)
        os.chown(writer_path, 1000, 1000)
        descriptor = os.open(reader_path, os.O_RDONLY)
        cluster.start_child(lambda: change_repeatedly(writer_path, mounts[0].process.pid))
        pids = [cluster.start_child(lambda: read_repeatedly(descriptor)) for _ in range(READER_COUNT)]
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
