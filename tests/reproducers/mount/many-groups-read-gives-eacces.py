# Bug: WRONG-76
# Race: two changes of the group must execute between the reads of one request
# Seconds: 20
# Cores: 1
"""A user with 1,200 groups gets EACCES in a directory of mode 750 while another client changes it between three of those groups.

The user may read and search the directory in every state. The user's mount is paused for 3 ms around each change.
Expected: every lookup and getxattr succeeds or gives ESTALE.
--control: the user has 1,000 groups.
"""

import collections
import os
import random
import signal
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT, DIRECTORY_GIDS = 12, 4, (6101, 6102, 6100)


def change_group_repeatedly(path, mount_pid):
    while True:
        for gid in DIRECTORY_GIDS:
            time.sleep(random.uniform(0, 0.003))
            os.kill(mount_pid, signal.SIGSTOP)
            time.sleep(0.003)
            os.chown(path, 0, gid)
            os.kill(mount_pid, signal.SIGCONT)
        time.sleep(0.02)


def read_repeatedly(path):
    descriptor = os.open(path, os.O_RDONLY)
    set_user(1000, range(5200 if IS_CONTROL else 5000, 6200))
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        counts["getxattr", try_call(os.getxattr, descriptor, "user.name")] += 1
        counts["lookup", try_call(lambda: os.close(os.open("file", os.O_PATH, dir_fd=descriptor)))] += 1
    print(dict(counts), flush=True)
    return int(any(result == "EACCES" for _, result in counts))


def main():
    with Cluster(replica_count=1) as cluster:
        mounts = [cluster.start_mount() for _ in range(2)]
        reader_path, writer_path = (f"{mount}/s0/directory" for mount in mounts)
        os.mkdir(writer_path, 0o750)
        os.mknod(f"{writer_path}/file")
        os.setxattr(writer_path, "user.name", b"value")
        os.chown(writer_path, 0, DIRECTORY_GIDS[-1])
        cluster.start_child(lambda: change_group_repeatedly(writer_path, mounts[0].process.pid))
        pids = [cluster.start_child(lambda: read_repeatedly(reader_path)) for _ in range(READER_COUNT)]
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        assert 2 not in exit_codes
        return any(exit_codes)


run_reproducer(main)
