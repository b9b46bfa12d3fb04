# Bug: SECURITY-29
# Race: two mutations must execute between two reads of the mount
# Seconds: 30
# Cores: 2
"""After `unshare -Ur`, or with 1,025 groups, a user reads an extended attribute that exists only while root's file has mode 600.

Root repeats: chmod 600, set `user.secret`, remove it, chmod 644. The mount reads the attribute as root after the service
has refused the user, and returns it because the mode is 644 again. The user's mount is paused
for a few milliseconds around each change. Expected: only ENODATA or EACCES.
--control: the user has no user namespace and no groups.
"""

import collections
import os
import random
import signal
import time

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT, PR_SET_DUMPABLE, CLONE_NEWUSER = 20, 6, 4, 0x10000000


def change_repeatedly(path, mount_pid):
    def change_during_pause(*changes):
        time.sleep(random.uniform(0, 0.003))
        os.kill(mount_pid, signal.SIGSTOP)
        time.sleep(0.003)
        for change in changes:
            change()
        os.kill(mount_pid, signal.SIGCONT)

    while True:
        change_during_pause(lambda: os.chmod(path, 0o600), lambda: os.setxattr(path, "user.secret", b"secret"))
        change_during_pause(lambda: os.removexattr(path, "user.secret"), lambda: os.chmod(path, 0o644))
        time.sleep(0.02)


def read_repeatedly(path, has_many_groups):
    descriptor = os.open(path, os.O_RDONLY)
    set_user(1000, range(5000, 6025) if has_many_groups and not IS_CONTROL else ())
    if not has_many_groups and not IS_CONTROL:
        LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
        assert LIBC.unshare(CLONE_NEWUSER) == 0
        with open("/proc/self/uid_map", "w") as file:
            file.write("0 1000 1")
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        counts[try_call(os.getxattr, descriptor, "user.secret")] += 1
    print(f"with has_many_groups={has_many_groups}: {dict(counts)}", flush=True)
    return int(b"secret" in counts)


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        reader_path, writer_path = (f"{mount}/s0/file" for mount in mounts)
        os.mknod(writer_path, 0o644)
        cluster.start_child(lambda: change_repeatedly(writer_path, mounts[0].process.pid))
        pids = [cluster.start_child(lambda: read_repeatedly(reader_path, index % 3 == 0)) for index in range(READER_COUNT)]
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
