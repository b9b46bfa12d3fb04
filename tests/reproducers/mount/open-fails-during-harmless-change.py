# Bug: SECURITY-46
# Race: the change arrives during a permission check
# Seconds: 22
# Cores: 2
"""A user opens a file for reading, while another client alternates between two states that both permit that.

The changes are a chown between two other users, a chmod to an empty mask, with which Linux ignores the ACL, and on a mount with
`--no-acls` a chown to the caller.
Expected: every open succeeds. With --control the state does not change.
"""

import collections
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import flushline

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

UID, READER_COUNT = 1001, 3
# The options of the mount, the command that permits the open, the two states, and the seconds.
CASES = [
    ("", f"setfacl -m u:{UID}:r", [{"uid": 1000}, {"uid": 1002}], 8),
    ("", f"setfacl -m u:{UID}:rw", [{"mode": 0o666}, {"mode": 0o606}], 5),
    ("--no-acls", "chmod 644", [{"uid": 1000}, {"uid": UID}], 8),
]


def list_errors(path, deadline):
    errors = []
    while time.monotonic() < deadline:
        if error := try_call(lambda: os.close(os.open(path, os.O_RDONLY))):
            errors.append(error)
    return errors


def run_readers(path, deadline):
    set_user(UID)
    results = ThreadPoolExecutor(READER_COUNT).map(partial(list_errors, path), [deadline] * READER_COUNT)
    counts = collections.Counter(itertools.chain(*results))
    print(f"failed opens of {os.path.basename(path)}: {dict(counts)}", flush=True)
    return int(bool(counts))


def detect_bug():
    with Cluster(replica_count=1, disk="file") as cluster:
        client, exit_codes = flushline.Client(cluster.cluster_directory), []
        for index, (options, command, states, duration_s) in enumerate(CASES):
            mount, path = cluster.start_mount(options), f"/s0/case{index}"
            client.create(path)
            cluster.run_command(f"fs {command} {path}")
            deadline = time.monotonic() + duration_s
            pid = cluster.start_child(partial(run_readers, f"{mount}{path}", deadline))
            while time.monotonic() < deadline:
                for state in states[:1] if IS_CONTROL else states:
                    client.setattr(path, **state)
            exit_codes.append(cluster.wait_for_child(pid))
        assert max(exit_codes) < 2
        return any(exit_codes)


run_reproducer(detect_bug)
