# Bug: HANG-8
# Seconds: 35
# Cores: 0.5
"""Shard 1 loses two disks while the cluster is down. The third disk lacks the last operations, because its replica was
stopped.

Expected: after `cluster resume --accept-data-loss`, or at the latest after its repetition, the shard serves.
With --control the third disk is current.
"""

import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults")
    cluster.run_command("fs mkdir /a --shard 1")
    time.sleep(1)
    if not IS_CONTROL:
        cluster.run_command("fault kill --shard 1 --replica 2")
    cluster.run_batch([{"op": "mkdir", "path": f"/b{index}", "shard": 1} for index in range(20)])
    time.sleep(1)
    cluster.run_command("cluster down")
    for index in (0, 1):
        cluster.get_disk_path(1, index).unlink()
    cluster.run_command("cluster up --timeout 3", check=False)
    for _ in range(2):
        cluster.run_command("cluster resume --accept-data-loss --timeout 15", check=False)
    cluster.run_command("cluster status", check=False)
    return cluster.run_command("fs create /a/file --timeout 10", check=False).returncode != 0


run_reproducer(run_scenario)
