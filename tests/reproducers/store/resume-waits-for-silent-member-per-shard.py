# Bug: OTHER-24
# Seconds: 45
# Cores: 0.5
"""The time until `cluster resume` restarts its first shard must not grow with the number of stopped shards.

All replicas of six shards lose power, and replica 2 of each stays silent. The command waits for the status timeout of
that replica twice for each shard, in sequence, before it forces any. With --control only shard 0 loses power.
"""

import subprocess
import time

from reproducer import BINARY, IS_CONTROL, require, run_reproducer
from store_support import Session, print_event, start_cluster

SHARD_COUNT = 6
MAX_DELAY_S = 20


def main():
    with start_cluster(f"--shards {SHARD_COUNT} --capacity-gib 1 --disk simulated") as cluster:
        session = Session(cluster, 120)
        session.require_success("create", path="/saved")
        for shard in range(1 if IS_CONTROL else SHARD_COUNT):
            cluster.inject_fault("power-loss", "all", shard)
            for replica in (0, 1):
                cluster.inject_fault("power-on", replica, shard)
        require(cluster.get_status()["leader"] is None, "shard 0 did not stop")
        start_time = time.monotonic()
        command = subprocess.Popen([BINARY, "cluster", "resume", "--accept-data-loss", "--cluster", cluster.directory])
        session.require_success("create", path="/resumed")
        delay_s = time.monotonic() - start_time
        command.kill()
        print_event(f"shard 0 served after {delay_s:.1f} s")
        return delay_s >= MAX_DELAY_S


run_reproducer(main)
