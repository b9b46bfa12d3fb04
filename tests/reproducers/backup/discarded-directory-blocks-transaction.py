# Bug: LOSS-16
# Seconds: 30
# Cores: 0.5
"""A cross-shard mkdir is decided but still in doubt when the cluster stops. The inode of its parent directory is then
damaged on all replicas, and `discard-damage` gives it up.

Expected: `fsck --repair` makes the namespace consistent, and a backup that succeeds can be restored.
With --control the mkdir has another parent, and is resolved before the cluster stops.
"""

import mmap
import os
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, require, run_reproducer

TABLE_OFFSET = (64 << 20) + 8192


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults")
    cluster.run_batch(
        [
            request
            for index in range(9)
            for request in (
                {"op": "mkdir", "path": f"/d{index}", "shard": 0},
                {
                    "op": "setxattr",
                    "path": f"/d{index}",
                    "name": "user.a",
                    "value": f"marker-{index}-" + os.urandom(4096).hex(),
                },
            )
        ]
    )
    time.sleep(3)
    offsets = {}
    for index in range(3):
        with open(cluster.get_disk_path(0, index), "r+b") as disk, mmap.mmap(disk.fileno(), 70 << 20) as data:
            offsets[index] = data.find(b"marker-4-", TABLE_OFFSET)
    require(min(offsets.values()) > 0, "no table holds the inode of /d4")
    session = Session(cluster)
    assert session.execute_request("mkdir", path="/first", shard=1)["ok"], "mkdir failed"
    if not IS_CONTROL:
        cluster.run_command("fault drop decision --shard 1 --replica all --message-count 1000")
    session.send_request("mkdir", path="/d5/new" if IS_CONTROL else "/d4/new", shard=1)
    time.sleep(0.5)
    require(
        IS_CONTROL or any(replica["in_doubt_count"] for replica in cluster.get_shards()[0]["replicas"]),
        "nothing is in doubt",
    )
    session.process.kill()
    cluster.run_command("cluster down")
    for index, offset in offsets.items():
        with open(cluster.get_disk_path(0, index), "r+b") as disk:
            os.pwrite(disk.fileno(), b"damage", offset)
    cluster.run_command("cluster up")
    require("/d4" in cluster.run_command("cluster discard-damage --shard 0", check=False).stdout, "/d4 was not lost")
    results = (
        cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss --timeout 10", check=False)
        for _ in range(5)
    )
    assert any(result.returncode == 0 for result in results), "discard-damage failed 5 times"
    cluster.run_command("cluster rolling-restart")
    repair = cluster.run_command("fsck --repair --timeout 10", check=False)
    cluster.run_command("cluster status")
    backup = cluster.run_command("cluster backup saved", check=False)
    restore = Cluster("restored").run_command("cluster restore saved --replicas 1", check=False)
    return repair.returncode != 0 or backup.returncode == 0 and restore.returncode != 0


run_reproducer(run_scenario)
