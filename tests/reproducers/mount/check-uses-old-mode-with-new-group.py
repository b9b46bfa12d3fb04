# Bug: WRONG-125
# Expected failure: calls that every state permits gave EACCES: [1-9]
# Race: a caller waits for a core during two changes, between the mount's last reply and the end of the kernel's check
# Seconds: 6
# Cores: 2
"""Another client changes a file from mode 670 of the user's group to mode 677, and then to another group, and back.

Every state lets the user write. The kernel takes the mode before its request for the ACL, and the group after the reply.
Expected: `access` always succeeds. With --control the group does not change.
"""

import ctypes
import errno
import itertools
import os
import time
from functools import partial

import flushline

from mount_support import LIBC, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer

GID, OTHER_GID, PROCESS_COUNT, DURATION_S = 2000, 2001, 8, 4
CHANGES = [{"mode": 0o677}, {"gid": GID if IS_CONTROL else OTHER_GID}, {"gid": GID}, {"mode": 0o670}]


def detect_refusal(directory, deadline, index):
    """The last process only occupies a core, on which all others but the first run with a low priority."""
    if index:
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    if index == PROCESS_COUNT - 1:
        while time.monotonic() < deadline:
            pass
    os.nice(19 if index else 0)
    os.chdir(directory)
    set_user(1001, [GID])
    is_refused = False
    while time.monotonic() < deadline:
        if LIBC.access(b"file", os.W_OK) and ctypes.get_errno() == errno.EACCES:
            is_refused = True
    return int(is_refused)


def detect_bug():
    with Cluster(replica_count=1) as cluster:
        directory, client = f"{cluster.start_mount()}/s0", flushline.Client(cluster.cluster_directory)
        inode = client.create("/s0/file").id
        client.setattr(inode, gid=GID, mode=0o670)
        deadline = time.monotonic() + DURATION_S
        pids = [cluster.start_child(partial(detect_refusal, directory, deadline, index)) for index in range(PROCESS_COUNT)]
        for change in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(CHANGES)):
            client.setattr(inode, **change)
        exit_codes = list(map(cluster.wait_for_child, pids))
        assert max(exit_codes) < 2
        print(f"processes in which calls that every state permits gave EACCES: {sum(exit_codes)}")
        return sum(exit_codes)


run_reproducer(detect_bug)
