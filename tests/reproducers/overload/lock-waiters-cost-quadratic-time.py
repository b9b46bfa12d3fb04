# Bug: OTHER-90
# Expected failure: \d{2,} log entries for each
# Seconds: 40
# Cores: 4
"""Each release of a contended file lock makes every waiter log a failing attempt, so N waiters cost N * N entries.

1,000 clients wait for one exclusive `flock`, and each closes its handle as soon as it has the lock. There is no fault.
Expected: passing the lock through all clients takes at most twice as long as the same calls of one client, or at
most 20 log entries for each. An uncontended open, lock and close take three. With --control each client locks its own file.
"""

import os
import time

from clients_support import Cluster
from overload_helpers import ClientPool, list_replicas
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

CLIENT_COUNT, MAX_SLOWDOWN, MAX_ENTRIES_PER_LOCK = 1000, 2, 20


def get_leader(cluster):
    return next(replica for replica in list_replicas(cluster) if replica.get("role") == "leader")


def detect_bug():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    with Cluster(disk="file") as cluster:
        os.sched_setaffinity(0, cores[2:])
        cluster.run_command(["fs", "create", "/s0/lock", *(f"/s0/f{index}" for index in range(CLIENT_COUNT))])
        holder, start_time = cluster.start_batch(), time.monotonic()
        for _ in range(CLIENT_COUNT):
            holder.require_success("close", handle=holder.require_success("lock", path="/s0/lock", flock=True)["handle"])
        sequential_s = time.monotonic() - start_time
        handle = holder.require_success("lock", path="/s0/lock", flock=True)["handle"]
        pool = ClientPool(cluster, CLIENT_COUNT)
        pool.send_requests(lambda index: [{"op": "stat", "path": "/s0/lock"}])
        require(pool.wait_for_replies(60), "the clients have not connected")
        old_lsn, start_time = get_leader(cluster)["executed_lsn"], time.monotonic()
        pool.send_requests(
            lambda index: [
                {"op": "lock", "path": f"/s0/f{index}" if IS_CONTROL else "/s0/lock", "flock": True, "wait": True},
                {"op": "close", "handle": 1},
            ]
        )
        if not IS_CONTROL:
            wait_until(lambda: get_leader(cluster)["waiter_count"] >= 0.9 * CLIENT_COUNT, 5, interval_s=0.2)
            start_time = time.monotonic()
        holder.require_success("close", handle=handle)
        pool.wait_for_replies(80, interval_s=0.5)
        duration_s, lock_count = time.monotonic() - start_time, (pool.count_replies() - CLIENT_COUNT) // 2
        assert not pool.count_errors(), pool.count_errors()
        entries_per_lock = (get_leader(cluster)["executed_lsn"] - old_lsn) / max(lock_count, 1)
        print(
            f"{lock_count} clients got their lock in {duration_s:.1f} s, with {entries_per_lock:.0f} log entries for each; "
            f"one client needs {sequential_s:.1f} s for {CLIENT_COUNT} locks"
        )
        return duration_s > MAX_SLOWDOWN * sequential_s and entries_per_lock > MAX_ENTRIES_PER_LOCK


run_reproducer(detect_bug)
