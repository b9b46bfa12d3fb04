# Bug: WRONG-60
# Race: a reply with another client's new mode must overlap an unlink
# Seconds: 10
# Cores: 2
"""On a caching mount, link() of a file that always exists fails with ENOENT beside an unlink and another client's chmod.

One process links the file and removes that link. Another calls `fstat` on it, and another client changes its mode.
--control: that client sets the same mode each time.
"""

import collections
import itertools
import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 6


def repeat_links(source, target):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        error = try_call(os.link, source, target)
        results[error or "ok"] += 1
        if not error:
            os.unlink(target)
    print(f"results of link: {dict(results)}")
    return int(set(results) != {"ok"})


def repeat_fstats(path):
    descriptor = os.open(path, os.O_PATH)
    while True:
        os.fstat(descriptor)


def main():
    with Cluster() as cluster:
        root, execute_request = f"{cluster.start_mount()}/s0", cluster.start_batch()
        os.mknod(f"{root}/input")
        pids = []
        for index in range(2):
            os.mkdir(f"{root}/job-{index}")
            cluster.start_child(lambda: repeat_fstats(f"{root}/input"))
            pids.append(cluster.start_child(lambda index=index: repeat_links(f"{root}/input", f"{root}/job-{index}/input")))
        modes, deadline = itertools.cycle(["644"] if IS_CONTROL else ["644", "664"]), time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            assert execute_request("setattr", path="/s0/input", mode=next(modes))["ok"]
        return max([cluster.wait_for_child(pid) for pid in pids])


run_reproducer(main)
