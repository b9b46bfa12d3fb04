# Bug: HANG-124
# Expected failure: locks took .* the term went from
# Seconds: 45
# Cores: 4
"""Shared locks on one file cost time in proportion to the locks that it has, until the leader is deposed.

512 clients each take 72 shared `flock` locks on one file, as the ranks of a parallel job do if they open one HDF5 file.
That is about half of the documented limit, nothing conflicts, and there is no fault. The clients have one core, and
the servers the others. A second job reads another file of that shard, one call at a time.
Expected (limits.md, Leaders; fairness.md, Promises): no election, and a median latency of the second job below 100 ms.
With --control the same locks are spread over 64 files.
"""

import os
import time

from clients_support import Cluster
from overload_helpers import ClientPool, LatencyProbe, get_term, list_replicas
from reproducer import IS_CONTROL, require, run_reproducer

CLIENT_COUNT, LOCKS_PER_CLIENT, MAX_MEDIAN_S = 512, 72, 0.1
FILE_COUNT = 64 if IS_CONTROL else 1


def sum_server_cpu_s(cluster):
    return sum(replica["cpu_s"] for replica in list_replicas(cluster))


def detect_bug():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    with Cluster(disk="file") as cluster:
        os.sched_setaffinity(0, cores[:1])
        cluster.run_command(["fs", "create", "/s0/other", *(f"/s0/f{index}" for index in range(FILE_COUNT))])
        pool = ClientPool(cluster, CLIENT_COUNT)
        pool.send_requests(lambda index: [{"op": "stat", "path": "/s0/f0"}])
        require(pool.wait_for_replies(60), "the clients have not connected")
        probe = LatencyProbe(cluster, lambda index: {"op": "stat", "path": "/s0/other"})
        old_term, old_cpu_s, start_time = get_term(cluster), sum_server_cpu_s(cluster), time.monotonic()
        pool.send_requests(
            lambda index: [{"op": "lock", "path": f"/s0/f{index % FILE_COUNT}", "shared": True, "flock": True}] * LOCKS_PER_CLIENT
        )
        pool.wait_for_replies(80, interval_s=1)
        duration_s, (median_s, max_s), term = time.monotonic() - start_time, probe.stop_probe(), get_term(cluster)
        print(
            f"{pool.count_replies() - CLIENT_COUNT} locks took {duration_s:.1f} s, and {sum_server_cpu_s(cluster) - old_cpu_s:.1f} s "
            f"of the servers' CPU time; errors {pool.count_errors()}; the term went from {old_term} to {term}; "
            f"the second job: median {1000 * median_s:.0f} ms, maximum {1000 * max_s:.0f} ms"
        )
        return term != old_term or median_s >= MAX_MEDIAN_S


run_reproducer(detect_bug)
