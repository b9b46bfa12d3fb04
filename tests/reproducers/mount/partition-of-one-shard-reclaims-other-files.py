# Bug: LOSS-30
# Seconds: 150
# Cores: 0.5
"""A partition of one shard makes a running mount lose its open unlinked files on the other shards.

The mount has an open file on each of two shards. Shard 1 keeps its quorum, but is cut off from everything else for
63 s. No call fails meanwhile, and the file on shard 0 is used every second. It takes about 130 s.
--control: the same partition, with nothing open on shard 1.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

PARTITION_S, TOTAL_S = 63, 145


def main():
    with Cluster(shard_count=2) as cluster:
        mount = cluster.start_mount()
        cluster.run_command("fs create /s0/f /s1/g")
        descriptor = os.open(f"{mount}/s0/f", os.O_RDWR)
        os.setxattr(descriptor, "user.state", b"saved")
        os.unlink(f"{mount}/s0/f")
        if not IS_CONTROL:
            os.open(f"{mount}/s1/g", os.O_RDONLY)
        cluster.run_command("fault partition --shard 1 --replica all --peers all")
        start_time, is_partitioned = time.monotonic(), True
        while (elapsed_s := time.monotonic() - start_time) < TOTAL_S:
            if is_partitioned and elapsed_s > PARTITION_S:
                cluster.inject_fault("restore-network", 1)
                is_partitioned = False
            result = try_call(os.getxattr, descriptor, "user.state")
            if result != b"saved":
                print(f"after {elapsed_s:.0f} s, fgetxattr on shard 0 gives {result}")
            if result == "ESTALE":
                return 1
            time.sleep(1)
        return 0


run_reproducer(main)
