# Bug: WRONG-102
# Expected failure: uid 1000 has 1[0-9][1-9] inodes
# Seconds: 15
# Cores: 1
"""Shard 1 returns its allowance, and shard 0 spends it. `cluster resume --accept-data-loss` of shard 1 then loses that
return.

Expected: the usage is at its limit, so further creates fail with `EDQUOT`. With --control shard 1 restarts with
all its disks.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

CALLER, INODE_LIMIT = {"uid": 1000, "gid": 1000, "groups": []}, 100


def create_files(cluster, prefix, count):
    """Returns the number of creates that succeed."""
    requests = [{"op": "create", "path": f"{prefix}{index}", "caller": CALLER} for index in range(count)]
    return sum(reply["ok"] for reply in cluster.run_batch(requests, check=False))


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults", is_quiet=True)
    for shard in (0, 1):
        cluster.run_command(f"fs mkdir -m 777 --shard {shard} /s{shard}", is_quiet=True)
    cluster.run_command(f"quota set --user 1000 --inodes {INODE_LIMIT}")
    inode_count = create_files(cluster, "/s1/first", 1)
    cluster.stop_third_replica(1)
    inode_count += create_files(cluster, "/s0/second", 2 * INODE_LIMIT)
    cluster.restart_shard(1) if IS_CONTROL else cluster.resume_from_third_replica(1)
    cluster.inject_fault("power-on", 1, "all")
    time.sleep(3)
    cluster.run_command("fsck --repair", False)
    inode_count += create_files(cluster, "/s1/third", 2 * INODE_LIMIT)
    cluster.run_command("quota show", False)
    print_event(f"uid 1000 has {inode_count} inodes, with a limit of {INODE_LIMIT}")
    return inode_count > INODE_LIMIT


run_reproducer(main)
