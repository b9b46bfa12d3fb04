# Bug: HANG-24
# Expected failure: the stat of the file did not return within
# Seconds: 15
# Cores: 0.5
"""A mkdir in the root that is in flight when its shard stops blocks the paths that lie wholly on healthy shards.

Expected: the stat of a file on shard 0 returns within 10 s, with the right attributes.
--control: the mkdir is in another directory.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

MAX_LATENCY_S = 10


def main():
    with Cluster(shard_count=2, replica_count=1) as cluster:
        path = f"{cluster.start_mount('--timeout 600')}/s0/file"
        cluster.run_command("fs mkdir --shard 0 /s0/idle")
        os.mknod(path)
        expected = os.stat(path)
        cluster.start_in_doubt_call("mkdir", path="/s0/idle/new" if IS_CONTROL else "/new", shard=1)
        call = ThreadPoolExecutor().submit(os.stat, path)
        is_blocked = not wait([call], MAX_LATENCY_S).done
        cluster.inject_fault("power-on", 1)
        # A wrong result is not the expected failure.
        if call.result() != expected:
            raise RuntimeError(f"expected {expected}, got {call.result()}")
        if is_blocked:
            print(f"the stat of the file did not return within {MAX_LATENCY_S} s")
        return is_blocked


run_reproducer(main)
