# Bug: WRONG-9
# Race: a link must overlap an unlink
# Seconds: 15
# Cores: 2
"""link() of a file that always exists fails with ENOENT while another process on the mount removes another link of it.

Two processes each repeat link(source, own name) and unlink(own name), as jobs that hard-link one input into their
work directories do. Nobody removes the source, so every link must succeed. No fault is injected.
--control: each process has its own source.
"""

import collections
import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 10


def repeat_links(source, target):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        error = try_call(os.link, source, target)
        results[error or "ok"] += 1
        if not error:
            os.unlink(target)
    print(f"results of link: {dict(results)}; the source has {os.stat(source).st_nlink} link(s)")
    return int(set(results) != {"ok"})


def main():
    with Cluster() as cluster:
        mount, pids = cluster.start_mount(), []
        for index in range(2):
            os.mknod(f"{mount}/s0/input-{index}")
            os.mkdir(f"{mount}/s0/job-{index}")
        for index in range(2):
            source = f"{mount}/s0/input-{index if IS_CONTROL else 0}"
            pids.append(cluster.start_child(lambda: repeat_links(source, f"{mount}/s0/job-{index}/input")))
        return max([cluster.wait_for_child(pid) for pid in pids])


run_reproducer(main)
