# Bug: HANG-24
# Expected failure: the stat did not return within
# Seconds: 15
# Cores: 0.5
"""A path through a striped directory waits for a stopped stripe that does not hold its name.

Expected: the stat of a file on a healthy shard waits at most 3 s. With --control the stopped shard has no stripe.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SHARD_SHIFT, TIMEOUT_S = 52, 10


def main():
    with Cluster(shard_count=3) as cluster:
        mount = cluster.start_mount("--timeout 600")
        cluster.run_command(f"fs mkdir --shard 0 --stripes {2 if IS_CONTROL else 3} /striped")
        paths = [f"{mount}/striped/file-{index}" for index in range(30)]
        for path in paths:
            os.mknod(path)
        path = next(path for path in paths if os.stat(path).st_ino >> SHARD_SHIFT != 2)
        cluster.inject_fault("power-loss", 2)
        call = ThreadPoolExecutor().submit(os.stat, path)
        is_blocked = not wait([call], TIMEOUT_S).done
        if is_blocked:
            print(f"the stat did not return within {TIMEOUT_S} s")
        cluster.inject_fault("power-on", 2)
        call.result()
        return is_blocked


run_reproducer(main)
