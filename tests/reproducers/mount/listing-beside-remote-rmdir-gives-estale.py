# Bug: WRONG-17
# Race: the rmdir must come between the open and the fstat of `opendir`
# Seconds: 5
# Cores: 2
"""A listing by path gives ESTALE while another client repeats mkdir and rmdir of that directory.

Expected: an empty listing or ENOENT, as on a local filesystem. With --control the other client uses another name.
"""

import collections
import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 15


def replace_directory(path):
    while True:
        os.mkdir(path)
        os.rmdir(path)


def main():
    with Cluster() as cluster:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        pid = cluster.start_child(lambda: replace_directory(f"{second_mount}/s0/{'other' if IS_CONTROL else 'd'}"))
        results, deadline = collections.Counter(), time.monotonic() + DURATION_S
        while time.monotonic() < deadline and set(results) <= {"ok", "ENOENT"}:
            results[try_call(os.listdir, f"{first_mount}/s0/d") or "ok"] += 1
        assert cluster.poll_child(pid) is None, "the loop of mkdir and rmdir ended"
        print(f"results of the listings: {dict(results)}")
        return not set(results) <= {"ok", "ENOENT"}


run_reproducer(main)
