# Bug: OTHER-19
# Seconds: 10
# Cores: 0.5
"""`fsck` exits with 4, and names no unverified replica, if two of three replicas are down. Expected: 3.

With --control one replica is down.
"""

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults")
    for index in range(1 if IS_CONTROL else 2):
        cluster.run_command(f"fault kill --shard 0 --replica {index}")
    return cluster.run_command("fsck --timeout 2", False).returncode != 3


run_reproducer(run_scenario)
