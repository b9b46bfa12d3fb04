# Bug: HANG-24
# Expected failure: the stat of the file did not return within
# Seconds: 20
# Cores: 0.5
"""On a mount with leases, the stat of a file waits for a stopped stripe of its directory that does not hold it.

A directory has stripes on shards 0 to 2, and a file in it is on shard 0 or 1. Shard 2 loses power.
Expected: a path beside the directory works at once. The stat of the file returns within 10 s, and that of the directory
waits. Both give the right attributes.
--control: the stopped shard has no stripe.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SHARD_SHIFT, MAX_LATENCY_S = 52, 10


def main():
    with Cluster(shard_count=3) as cluster:
        mount = cluster.start_mount("--timeout 600")
        cluster.run_command(f"fs mkdir --shard 0 --stripes {2 if IS_CONTROL else 3} /striped")
        paths = [f"{mount}/striped/file-{index}" for index in range(10)]
        for path in paths:
            os.mknod(path)
        path = next(path for path in paths if os.stat(path).st_ino >> SHARD_SHIFT != 2)
        paths = [path, f"{mount}/striped"]
        expected = list(map(os.stat, paths))
        cluster.inject_fault("power-loss", 2)
        time.sleep(2)
        executor = ThreadPoolExecutor()
        calls = [executor.submit(os.stat, path) for path in paths]
        executor.submit(os.stat, f"{mount}/s1").result(MAX_LATENCY_S)
        is_blocked = not wait(calls[:1], MAX_LATENCY_S).done
        has_waited = not calls[1].done()
        cluster.inject_fault("power-on", 2)
        actual = [call.result() for call in calls]
        # A wrong result is not the expected failure.
        if actual != expected or not (has_waited or IS_CONTROL):
            raise RuntimeError(f"the stat of the directory waited: {has_waited}; expected {expected}, got {actual}")
        if is_blocked:
            print(f"the stat of the file did not return within {MAX_LATENCY_S} s")
        return is_blocked


run_reproducer(main)
