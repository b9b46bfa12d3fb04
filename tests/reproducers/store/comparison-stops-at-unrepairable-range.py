# Bug: OTHER-7
# Seconds: 30
# Cores: 0.5
"""Replicas compare 64 KiB every 250 ms.

One block is damaged on all replicas. The leader's comparison reaches its range and never passes it, so no other
record of the shard is compared again. With --control the block is damaged on one replica only.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, create_files, damage_marker, print_event, start_cluster


def count_comparisons(cluster):
    return sum(replica["integrity"]["compared_range_count"] for replica in cluster.get_status()["replicas"])


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        assert not create_files(Session(cluster), range(50)), "the creation of the files failed"
        time.sleep(3)
        cluster.inject_fault("kill", "all")
        for index in [0] if IS_CONTROL else range(3):
            damage_marker(cluster.get_disk_path(index), b"marker-0000020-")
        cluster.inject_fault("power-on", "all")
        time.sleep(8)
        start_count = count_comparisons(cluster)
        time.sleep(15)
        added_count = count_comparisons(cluster) - start_count
        print_event(f"{added_count} comparisons on the three replicas in 15 s")
        return int(added_count == 0)


run_reproducer(main)
