# Bug: HANG-24
# Seconds: 15
# Cores: 0.5
"""With --cache-timeout, a path through a striped directory waits for a stopped stripe, and then continues.

The kernel would cache whatever the mount said of that directory, so no earlier reply is right.
A directory has stripes on shards 0 to 2, and a file in it is on shard 0 or 1. Shard 2 loses power.
Expected: a path beside the directory works at once. A stat of the directory waits. It and a stat of the file give the
right attributes once the shard has returned.
--control: the mount has no --cache-timeout.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SHARD_SHIFT, MAX_LATENCY_S, OUTAGE_S = 52, 10, 5


def main():
    with Cluster(shard_count=3) as cluster:
        mount = cluster.start_mount("--timeout 600" + ("" if IS_CONTROL else " --cache-timeout 1"))
        cluster.run_command("fs mkdir --shard 0 --stripes 3 /striped")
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
        time.sleep(OUTAGE_S)
        has_waited = not calls[1].done()
        cluster.inject_fault("power-on", 2)
        actual = [call.result() for call in calls]
        print(f"the stat of the directory waited: {has_waited}; expected {expected}, got {actual}")
        return not has_waited or actual != expected


run_reproducer(main)
