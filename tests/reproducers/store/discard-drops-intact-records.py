# Bug: LOSS-25
# Race: the two checkpoints must stay separate runs
# Seconds: 15
# Cores: 1
"""`discard-damage` gives up about 1% of the intact, older records that a damaged block spans.

A later checkpoint writes names that sort between the earlier ones, and its blocks are then damaged.
Expected: all names of the earlier checkpoint exist. With --control no block is damaged.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, damage_marker, print_event, start_cluster

PATHS = [f"/d/f{index}" for index in range(3000)]


def create_and_checkpoint(cluster, paths):
    replies = Session(cluster).execute_requests([{"op": "create", "path": path} for path in paths])
    assert all(reply["ok"] for reply in replies), "a create failed"
    # An idle replica takes a checkpoint within 2 s.
    time.sleep(4)


def main():
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1") as cluster:
        cluster.run_command("fs mkdir /d")
        create_and_checkpoint(cluster, PATHS)
        create_and_checkpoint(cluster, [f"{path}-marker" for path in PATHS[::10]])
        cluster.run_command("cluster down")
        if not IS_CONTROL:
            damage_marker(cluster.get_disk_path(0), b"-marker")
        cluster.run_command("cluster up --timeout 10", check=False)
        print(cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout[-1000:])
        cluster.run_command("fsck --repair")
        replies = Session(cluster).execute_requests([{"op": "stat", "path": path} for path in PATHS])
        lost_count = sum(reply.get("error") == "ENOENT" for reply in replies)
        require(lost_count < len(PATHS) // 10, f"{lost_count} names were lost, so the blocks held some of them")
        print_event(f"{lost_count} of {len(PATHS)} intact names were lost")
        return lost_count > 0


run_reproducer(main)
