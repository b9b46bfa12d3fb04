# Bug: SECURITY-32
# Race: three mutations must execute between the kernel's permission check and the request
# Seconds: 20
# Cores: 1
"""A plain user removed an extended attribute that existed only while root's file had mode 600, if the file was then unlinked.

Another client does chmod 600, sets `user.secret` and unlinks the file while the user's mount is paused.
Expected: only ENODATA, EACCES, ENOENT or ESTALE.
--control: the other client does not unlink the file. --replace: the user calls setxattr with XATTR_REPLACE.
"""

import collections
import os
import random
import signal
import sys
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT = 12, 4


def change_repeatedly(directory, mount_pid):
    os.umask(0)
    for index in range(1 << 30):
        path = f"{directory}/{index}"
        os.mknod(path, 0o666)
        time.sleep(random.uniform(0.04, 0.05))
        os.kill(mount_pid, signal.SIGSTOP)
        time.sleep(0.003)
        os.chmod(path, 0o600)
        os.setxattr(path, "user.secret", b"secret")
        if not IS_CONTROL:
            os.unlink(path)
        os.kill(mount_pid, signal.SIGCONT)


def change_xattr(path):
    if "--replace" in sys.argv:
        os.setxattr(path, "user.secret", b"replaced", os.XATTR_REPLACE)
    else:
        os.removexattr(path, "user.secret")
    return "success"


def call_repeatedly(directory):
    set_user(1000)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        index = max(map(int, os.listdir(directory)), default=0)
        while (result := try_call(change_xattr, f"{directory}/{index}")) == "ENODATA":
            if time.monotonic() > deadline:
                break
        counts[result] += 1
    print(dict(counts), flush=True)
    return int("success" in counts)


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        cluster.start_child(lambda: change_repeatedly(f"{mounts[1]}/s0", mounts[0].process.pid))
        pids = [cluster.start_child(lambda: call_repeatedly(f"{mounts[0]}/s0")) for _ in range(READER_COUNT)]
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
