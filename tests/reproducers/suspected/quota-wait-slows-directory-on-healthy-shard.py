# Bug: OTHER-78
# Expected failure: the waiting mkdir slows a healthy shard: True
# Seconds: 15
# Cores: 1
"""Shard 0 stops. A user with a distant inode limit makes a directory on shard 2 in a parent on shard 1. Both are
healthy.

That mkdir may wait for an allowance. It prepares again after each wound, so every listing of the parent waits for a
wound, and 100 ms longer than the previous one. Expected: it takes no lock that it would hold through the outage,
so a listing takes under 50 ms. With --control the quota belongs to another user.
"""

import os
import signal
import statistics
import time

import flushline

from reproducer import IS_CONTROL, require, run_reproducer
from suspected_helpers import Cluster, print_event

CALLER = {"uid": 1000, "gid": 1000, "groups": []}


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 3 --replicas 1 --capacity-gib 1", is_quiet=True)
    cluster.run_command("fs mkdir -m 777 --shard 1 /parent")
    cluster.run_command(f"quota set --user {2000 if IS_CONTROL else 1000} --inodes 1000000")
    reader = flushline.Client("cluster", timeout_s=8, uses_leases=False)
    parent_id, session = reader.stat("/parent").id, cluster.start_session("--timeout 60")
    session.require_success("mkdir", path="/parent/by-root", shard=2)
    time.sleep(2.5)
    # The lease on the root's entry lets the mkdir resolve its path, as a working directory on a mount would.
    for _ in range(3):
        session.require_success("stat", path="/parent", caller=CALLER)
        time.sleep(0.05)
    for pid in cluster.list_server_pids(0):
        os.kill(pid, signal.SIGSTOP)
    time.sleep(0.2)
    session.send_request("mkdir", path="/parent/limited", shard=2, caller=CALLER)
    time.sleep(1)
    latencies_ms = []
    for _ in range(20):
        start_time = time.monotonic()
        list(reader.scandir(parent_id))
        latencies_ms.append(1000 * (time.monotonic() - start_time))
        time.sleep(0.02)
    cluster.run_command("cluster status", False)
    waiter_count = sum(shard["replicas"][0]["waiter_count"] for shard in cluster.get_shards()[1:])
    require(IS_CONTROL or waiter_count, "the mkdir has not reached its shards")
    median_ms = statistics.median(latencies_ms)
    print_event(f"the median listing takes {median_ms:.1f} ms, and the slowest {max(latencies_ms):.1f} ms")
    print_event(f"the waiting mkdir slows a healthy shard: {median_ms > 50}")
    return median_ms > 50


run_reproducer(main)
