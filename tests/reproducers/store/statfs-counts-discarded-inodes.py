# Bug: LOSS-25
# Seconds: 10
# Cores: 0.5
"""After `discard-damage` and `fsck --repair`, `statfs` still counts the inodes that were given up.

Expected: it counts the inodes that exist. With --control no block is damaged.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, create_files, damage_marker, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1") as cluster:
        assert not create_files(Session(cluster), range(50)), "the creation of the files failed"
        # An idle replica takes a checkpoint within 2 s.
        time.sleep(4)
        cluster.run_command("cluster down")
        if not IS_CONTROL:
            damage_marker(cluster.get_disk_path(0), b"marker-0000020-")
        cluster.run_command("cluster up")
        output = cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout
        require(IS_CONTROL or "lost file /f20" in output, f"/f20 was not lost: {output}")
        cluster.run_command("fsck --repair")
        expected_count = len(cluster.run_command("export /").stdout.splitlines())
        inode_count = Session(cluster).execute_request("statfs")["inode_count"]
        print_event(f"statfs counts {inode_count} inodes, and {expected_count} exist")
        return inode_count != expected_count


run_reproducer(main)
