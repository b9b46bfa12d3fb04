# Bug: HANG-124
# Expected failure: the light job was slowed|the shard had \d+ elections
# Seconds: 60
# Cores: 4
"""Byte-range locks on one file, well within the limit, stall every other job of its shard and depose the leader.

CLIENT_COUNT clients of one job each lock LOCKS_PER_CLIENT disjoint ranges of one file, one call at a time, as the ranks
of a job do that writes a shared file. A light job meanwhile creates files in another directory. Its latency must stay
near that of the control, and the shard must keep its leader. Instead each lock call decodes every lock of the file on
the leader's core thread, and counts like any other call in the budget of an iteration and in the job's share.

The control gives each client its own file.
"""

import collections
import concurrent.futures
import statistics
import time

from batch_session import BatchProcess
from reproducer import BINARY, IS_CONTROL, run_reproducer
from size_helpers import Cluster

CLIENT_COUNT = 256
LOCKS_PER_CLIENT = 128
RANGE_BYTES = 1 << 20
MAX_MEDIAN_LATENCY_S = 0.08


def get_term(cluster):
    return max(replica["term"] for replica in cluster.get_shards()[0]["replicas"])


def start_session(cluster, job):
    session = BatchProcess(BINARY, cluster.cluster_directory, environment={"SLURM_JOB_ID": job})
    cluster.processes.append(session.process)
    return session


def shows_bug():
    with Cluster() as cluster:
        paths = [f"/s0/shared-{index if IS_CONTROL else 0}" for index in range(CLIENT_COUNT)]
        cluster.run_command(["fs", "create", *set(paths)])
        cluster.run_command("fs mkdir /light")
        sessions = [start_session(cluster, "writer") for _ in paths]
        for session in sessions:
            session.require_success("statfs")
        light_session, first_term, start = start_session(cluster, "light"), get_term(cluster), time.monotonic()

        def take_locks(index):
            offsets = [(number * CLIENT_COUNT + index) * RANGE_BYTES for number in range(LOCKS_PER_CLIENT)]
            requests = [{"op": "lock", "path": paths[index], "first": it, "last": it + RANGE_BYTES - 1} for it in offsets]
            return [reply.get("error", "ok") for reply in sessions[index].execute_requests(requests)]

        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            futures, latencies_s = [executor.submit(take_locks, index) for index in range(CLIENT_COUNT)], []
            while not all(future.done() for future in futures):
                call_time = time.monotonic()
                light_session.require_success("create", path=f"/light/{len(latencies_s)}")
                latencies_s.append(time.monotonic() - call_time)
                time.sleep(0.05)
        results = collections.Counter(result for future in futures for result in future.result())
        median_s, election_count = statistics.median(latencies_s), get_term(cluster) - first_term
        print(f"{dict(results)} after {time.monotonic() - start:.1f} s")
        print(f"creates of the light job: median {median_s * 1e3:.0f} ms, maximum {max(latencies_s) * 1e3:.0f} ms")
        if median_s > MAX_MEDIAN_LATENCY_S:
            print("the light job was slowed")
        if election_count:
            print(f"the shard had {election_count} elections")
        return median_s > MAX_MEDIAN_LATENCY_S or election_count > 0


run_reproducer(shows_bug)
