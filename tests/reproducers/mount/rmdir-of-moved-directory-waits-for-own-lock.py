# Bug: HANG-95
# Seconds: 5
# Cores: 0.5
"""On a healthy cluster, `rmdir` or `rename` of a directory that another client has moved waits for its own lock.

Another client moves 20 directories to a new parent. The mount removes the first, or renames it within that parent.
With the bug, every such call takes at least the listing timeout of 3 s, so one faster call in five excludes it.
--control: the other client moves only the first directory.
"""

import os
import time

from mount_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

DIRECTORY_COUNT, ATTEMPT_COUNT, LISTING_TIMEOUT_S = 20, 5, 3
CALLS = {"rmdir": os.rmdir, "rename": lambda path: os.rename(path, f"{path}-renamed")}


def measure_latency(call, path):
    start_time = time.monotonic()
    call(path)
    return time.monotonic() - start_time


def main():
    with Cluster(replica_count=1) as cluster:
        mount, execute_request = cluster.start_mount(), cluster.start_batch()

        def is_call_slow(name, attempt):
            root = f"/s0/{name}-{attempt}"
            for path in ["new/unmoved", *(f"old/{index}" for index in range(DIRECTORY_COUNT))]:
                os.makedirs(f"{mount}{root}/{path}")
            for index in range(1 if IS_CONTROL else DIRECTORY_COUNT):
                assert execute_request("rename", path=f"{root}/old/{index}", to=f"{root}/new/{index}")["ok"]
            baseline_s, latency_s = (measure_latency(CALLS[name], f"{mount}{root}/new/{child}") for child in ("unmoved", 0))
            print(f"{name} took {latency_s:.2f} s, and {baseline_s:.2f} s for a directory that has not moved")
            is_slow = latency_s >= LISTING_TIMEOUT_S
            require(not is_slow or baseline_s < LISTING_TIMEOUT_S / 10, "the machine is overloaded")
            return is_slow

        return any(all(is_call_slow(name, attempt) for attempt in range(ATTEMPT_COUNT)) for name in CALLS)


run_reproducer(main)
