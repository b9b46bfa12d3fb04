# Bug: LOSS-7
# Seconds: 20
# Cores: 1
"""Shard 1 loses two disks, and `cluster resume` continues from the third replica, which lagged but never restarted.
`fsck --repair` and `fsck` then report a clean namespace. Afterwards a new directory of shard 2 is renamed from shard
0 to shard 1, and shard 1 is partitioned from the other shards for four seconds between its vote and the decision.

Expected: the rename, which returns success after the resumption, has both its halves.
With --control the third replica also restarts before `cluster resume`, which makes the shard skip the lost LSNs.
"""

import os
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 3 --capacity-gib 1 --allow-faults")
    cluster.run_batch(
        [{"op": "mkdir", "path": f"/s{shard}", "shard": shard} for shard in range(3)]
        + [{"op": "mkdir", "path": "/scratch", "shard": 1}]
    )
    cluster.run_command("cluster transfer-leader --shard 1 --replica 1")
    cluster.run_command("fault partition --shard 1 --replica 2")
    cluster.run_batch([{"op": "create", "path": f"/scratch/f{index}"} for index in range(2000)], "--concurrency 64")
    cluster.run_batch(
        [
            {"op": "mkdir", "path": "/s0/earlier", "shard": 2},
            {"op": "rename", "path": "/s0/earlier", "to": "/s1/earlier"},
        ]
    )
    time.sleep(2)
    stopped_indexes = [0, 1, 2] if IS_CONTROL else [0, 1]
    for index in stopped_indexes:
        cluster.run_command(f"fault kill --shard 1 --replica {index}")
    for index in (0, 1):
        os.truncate(cluster.get_disk_path(1, index), 0)
    cluster.run_command("fault restore-network --shard 1 --replica all")
    for index in stopped_indexes:
        cluster.run_command(f"fault power-on --shard 1 --replica {index}")
    time.sleep(1)
    cluster.run_command("cluster resume --accept-data-loss --timeout 5", check=False)
    time.sleep(2)
    cluster.run_command("cluster accept-rollback --shard 1 --accept-data-loss")
    cluster.run_command("fsck --repair")
    cluster.run_batch(
        [{"op": "mkdir", "path": "/s0/results", "shard": 2}, {"op": "create", "path": "/s0/results/data"}]
    )
    cluster.run_command("fsck")
    time.sleep(2)

    # The dropped messages delay the decision until the partition has begun.
    cluster.run_command("fault drop decision --shard 2 --replica all --message-count 1000")
    session = Session(cluster)
    session.send_request("rename", path="/s0/results", to="/s1/results")

    def is_in_doubt():
        return any(replica.get("in_doubt_count") for replica in cluster.get_shards()[1]["replicas"])

    require(wait_until(is_in_doubt, 10), "shard 1 did not prepare the rename")
    time.sleep(0.1)
    cluster.run_command("fault partition --shard 1 --replica all")
    cluster.run_command("fault restore-network --shard 2 --replica all")
    cluster.run_command("fs ls /s0")
    time.sleep(4)
    cluster.run_command("fault restore-network --shard 1 --replica all")
    reply = session.read_reply()
    old, new = [session.execute_request("stat", path=f"/s{shard}/results/data") for shard in (0, 1)]
    print(f"rename: {reply}\nold path: {old}\nnew path: {new}")
    cluster.run_command("fsck", False)
    assert all(result["ok"] or result["error"] == "ENOENT" for result in (old, new)), "a stat had no definite result"
    return old["ok"] == new["ok"] or reply["ok"] and not new["ok"]


run_reproducer(run_scenario)
