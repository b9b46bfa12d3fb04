# Bug: HANG-94
# Seconds: 25
# Cores: 0.5
"""A client with a timeout of 0.2 s never found a healthy shard again after its probes for the leader were lost.

The shard restarts while it is cut off from clients. Each call times out before the next probe is due.
Expected: calls succeed after the partition (S40), and the watcher gets a
notice or a gap (S38). With --control the timeout is 1 s.
"""

import collections
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, print_event, start_cluster

TIMEOUT_S = 1 if IS_CONTROL else 0.2
HEALTHY_DURATION_S = 15


def shows_bug():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        caller, watcher = Session(cluster, TIMEOUT_S), Session(cluster, TIMEOUT_S)
        require(wait_until(lambda: caller.execute_request("stat", path="/")["ok"], 10), "the first call fails")
        handle = require(wait_until(lambda: watcher.execute_request("watch", path="/").get("handle"), 10), "the watch fails")

        cluster.inject_fault("partition --peers clients", "all")
        cluster.inject_fault("kill", "all")
        cluster.inject_fault("power-on", "all")
        for _ in range(10):
            caller.execute_request("stat", path="/")
        cluster.inject_fault("restore-network", "all")
        cluster.run_command("fs create /new")

        results, deadline = collections.Counter(), time.monotonic() + HEALTHY_DURATION_S
        while time.monotonic() < deadline:
            results[caller.execute_request("stat", path="/").get("error", "ok")] += 1
            time.sleep(0.01)
        events = watcher.execute_request("events", handle=handle, timeout_ms=0)
        print_event(f"results in {HEALTHY_DURATION_S} s on a healthy shard:", dict(results), "events:", events)
        return not results["ok"] or not events["events"]


run_reproducer(shows_bug)
