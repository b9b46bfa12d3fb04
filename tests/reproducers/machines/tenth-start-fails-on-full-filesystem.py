# Bug: OTHER-16
# Seconds: 10
# Cores: 1
"""The tenth `cluster up` of a cluster on one machine fails on a full filesystem. With --control it is the ninth."""

import subprocess

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    subprocess.run("mkdir volume && mount -t tmpfs -o size=150M tmpfs volume", shell=True, check=True)
    cluster = Cluster("volume/cluster")
    try:
        for _ in range(8 if IS_CONTROL else 9):
            cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
            cluster.run_command("cluster down", is_quiet=True)
        # Leaves room in the last block of each log, so that no log line fails.
        subprocess.run("truncate -s 1 volume/cluster/logs/*; cat /dev/zero > volume/filler", shell=True)
        return cluster.run_command("cluster up --timeout 5", False).returncode != 0
    finally:
        cluster.stop_processes()
        subprocess.run(["umount", "-l", "volume"])


run_reproducer(run_scenario)
