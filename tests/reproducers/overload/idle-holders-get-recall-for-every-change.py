# Bug: OTHER-89
# Expected failure: \d{3,} recalls for each
# Race: the recalls must not depose the leader, whose counters the script reads
# Seconds: 45
# Cores: 4
"""Idle clients whose leases have expired get and acknowledge a recall for every change, which slows the writer.

1,000 clients each read three files of a directory of 1,000, which leases its listing, and then stay idle. Their leases
have expired when one other client removes the files, one call at a time. There is no fault. Each acknowledgement
restarts the 60 s after which the leader would forget its holder.
Expected (leases.md, What a writer waits for): the removal takes at most twice as long as that of a directory that
nobody has read, or causes fewer than 100 recalls for each file. With --control the idle clients have --no-leases.
"""

import os
import time

from clients_support import Cluster
from overload_helpers import ClientPool, list_replicas
from reproducer import IS_CONTROL, require, run_reproducer

CLIENT_COUNT, FILE_COUNT, MAX_SLOWDOWN, MAX_RECALLS_PER_FILE = 1000, 1000, 2, 100


def get_leader(cluster):
    return next(replica for replica in list_replicas(cluster) if replica.get("role") == "leader")


def remove_files(cluster, writer, directory):
    """Returns the duration, the leader's CPU time and the number of recalls."""
    old, start_time = get_leader(cluster), time.monotonic()
    for index in range(FILE_COUNT):
        writer.require_success("unlink", path=f"{directory}/f{index}")
    duration_s, new = time.monotonic() - start_time, get_leader(cluster)
    return duration_s, new["cpu_s"] - old["cpu_s"], new["leases"]["recall_count"] - old["leases"]["recall_count"]


def detect_bug():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:2])
    with Cluster(disk="file") as cluster:
        for directory in "/s0/unread", "/s0/read":
            cluster.run_command(f"fs mkdir {directory}")
            cluster.run_command(["fs", "create", *(f"{directory}/f{index}" for index in range(FILE_COUNT))])
        writer = cluster.start_batch("--no-leases")
        time.sleep(2.5)
        os.sched_setaffinity(0, cores[2:])
        pool = ClientPool(cluster, CLIENT_COUNT, "--no-leases" * IS_CONTROL)
        os.sched_setaffinity(0, cores[:2])
        pool.send_requests(lambda _: [{"op": "stat", "path": f"/s0/read/f{index}"} for index in range(3)])
        require(pool.wait_for_replies(60), "the clients have not read the files")
        time.sleep(4)
        require(get_leader(cluster)["leases"]["holder_count"] == 0, "a lease has not expired")
        unread_s, unread_cpu_s, _ = remove_files(cluster, writer, "/s0/unread")
        read_s, read_cpu_s, recall_count = remove_files(cluster, writer, "/s0/read")
        print(
            f"removing {FILE_COUNT} files took {read_s:.1f} s and {read_cpu_s:.1f} s of the leader's CPU time, with "
            f"{recall_count // FILE_COUNT} recalls for each; in the unread directory {unread_s:.1f} s and {unread_cpu_s:.1f} s"
        )
        return read_s > MAX_SLOWDOWN * unread_s and recall_count >= MAX_RECALLS_PER_FILE * FILE_COUNT


run_reproducer(detect_bug)
