# Bug: HANG-6
# Seconds: 40
# Cores: 0.5
"""Replica 2 is partitioned until it is excluded. Replica 0 then fails permanently, and the partition ends. A majority
runs, and replica 1 has every saved operation.

Expected: `cluster resume --accept-data-loss` or `cluster force-start` ends the wait.
With --control the process of replica 2 is also killed, so that its agent restarts it.
"""

import os
import signal
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults")
    cluster.run_command("fs create /file")
    cluster.run_command("fault partition --shard 0 --replica 2")
    assert wait_until(lambda: cluster.get_replica(0, 2)["is_excluded"], 20), "replica 2 was not excluded"
    time.sleep(0.5)
    cluster.run_command("fault kill --shard 0 --replica 0")
    cluster.run_command("fault restore-network --shard 0 --replica all")
    if IS_CONTROL:
        os.kill(cluster.get_replica(0, 2)["pid"], signal.SIGKILL)
    time.sleep(4)
    commands = ["resume"] + [f"force-start --shard 0 --replica {index}" for index in (1, 2)] + ["resume"]
    for command in commands:
        if cluster.run_command(f"cluster {command} --accept-data-loss --timeout 10", check=False).returncode == 0:
            break
    cluster.run_command("cluster status", check=False)
    return cluster.run_command("fs stat /file --timeout 10", check=False).returncode != 0


run_reproducer(run_scenario)
