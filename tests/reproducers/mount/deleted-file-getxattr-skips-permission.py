# Bug: SECURITY-31
# Race: three mutations must execute between the kernel's permission check and the read
# Seconds: 25
# Cores: 1
"""A plain user reads an extended attribute that existed only while root's file had mode 600, if the file is then removed.

Another client does chmod 600, sets `user.secret` and unlinks the file while the user's mount is paused.
Expected: only ENODATA, EACCES, ENOENT or ESTALE.
--control: the other client does not unlink the file.
"""

import collections
import os
import random
import signal
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT = 15, 4


def change_repeatedly(directory, mount_pid):
    for index in range(1 << 30):
        path = f"{directory}/{index}"
        os.mknod(path, 0o644)
        time.sleep(random.uniform(0.04, 0.05))
        os.kill(mount_pid, signal.SIGSTOP)
        time.sleep(0.003)
        os.chmod(path, 0o600)
        os.setxattr(path, "user.secret", b"secret")
        if not IS_CONTROL:
            os.unlink(path)
        os.kill(mount_pid, signal.SIGCONT)


def read_repeatedly(directory):
    set_user(1000)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        index = max(map(int, os.listdir(directory)), default=0)
        # An open file would not be deleted.
        while (result := try_call(os.getxattr, f"{directory}/{index}", "user.secret")) == "ENODATA":
            if time.monotonic() > deadline:
                break
        counts[result] += 1
    print(dict(counts), flush=True)
    return int(b"secret" in counts)


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        cluster.start_child(lambda: change_repeatedly(f"{mounts[1]}/s0", mounts[0].process.pid))
        pids = [cluster.start_child(lambda: read_repeatedly(f"{mounts[0]}/s0")) for _ in range(READER_COUNT)]
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
