# Bug: SECURITY-30
# Race: two mutations must execute between two reads of the mount
# Seconds: 25
# Cores: 1
"""Root of a user namespace reads an attribute that exists only while the file has mode 600 and an unmapped group.

The namespace maps the owner, but its capabilities also need a mapped group. Another client repeats: chmod 600, set
`user.secret`, remove it, chmod 644. The reader's mount is paused for 3 ms around each change. Expected: never the value.
--control: the namespace does not map the owner either.
"""

import collections
import os
import random
import signal
import time

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer, wait_until

DURATION_S, READER_COUNT, PR_SET_DUMPABLE, CLONE_NEWUSER = 15, 4, 4, 0x10000000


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


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    set_user(1000)
    LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    assert LIBC.unshare(CLONE_NEWUSER) == 0
    assert wait_until(lambda: open("/proc/self/gid_map").read(), 20)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        counts[try_call(os.getxattr, descriptor, "user.secret")] += 1
    print(dict(counts), flush=True)
    return int(b"secret" in counts)


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        reader_path, writer_path = (f"{mount}/s0/file" for mount in mounts)
        os.mknod(writer_path, 0o644)
        os.chown(writer_path, 0 if IS_CONTROL else 100001, 0)
        pids = [cluster.start_child(lambda: read_repeatedly(reader_path)) for _ in range(READER_COUNT)]
        for pid in pids:
            assert wait_until(lambda: not open(f"/proc/{pid}/uid_map").read(), 20)
            for name in ("uid_map", "gid_map"):
                with open(f"/proc/{pid}/{name}", "w") as file:
                    file.write("0 1000 1\n1 100000 65536\n")
        cluster.start_child(lambda: change_repeatedly(writer_path, mounts[0].process.pid))
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
