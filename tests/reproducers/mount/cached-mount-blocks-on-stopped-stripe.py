# Bug: HANG-24
# Expected failure: healthy stripe: E[A-Z]+ after
# Seconds: 65
# Cores: 0.5
"""With --cache-timeout, one stopped shard makes every path through a striped directory time out.

A directory has stripes on shards 0 to 2, and a file in it is on shard 0 or 1. Shard 2 loses power.
Expected: stat of the file succeeds after at most 3 s. With the bug: each stat fails with ETIMEDOUT after the mount's
timeout of 30 s.
--control: the mount has no --cache-timeout.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

SHARD_SHIFT, MAX_LATENCY_S = 52, 10


def main():
    with Cluster(shard_count=3) as cluster:
        mount = cluster.start_mount("" if IS_CONTROL else "--cache-timeout 1")
        cluster.run_command("fs mkdir --shard 0 --stripes 3 /striped")
        paths = [f"{mount}/striped/file-{index}" for index in range(10)]
        for path in paths:
            os.mknod(path)
        path = next(path for path in paths if os.stat(path).st_ino >> SHARD_SHIFT != 2)
        cluster.inject_fault("power-loss", 2)
        time.sleep(2)
        has_failed = False
        for _ in range(2):
            start = time.monotonic()
            result = try_call(lambda: os.stat(path) and "ok")
            latency_s = time.monotonic() - start
            print(f"stat of a file on a healthy stripe: {result} after {latency_s:.1f} s")
            has_failed |= result != "ok" or latency_s > MAX_LATENCY_S
        return int(has_failed)


run_reproducer(main)
