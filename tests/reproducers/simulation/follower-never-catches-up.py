# Bug: HANG-28
# Expected failure: was still catching up
# Race: about one seed in eight has no term that outlasts the transfer
# Seconds: 25
# Cores: 1
"""A follower never catches up, because slow disks cause an election every few seconds and each leader restarts its snapshot.

Expected: the shard recovers. With --control the flushes and the network are steady.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 3 }}
disk.flush_latency_ms = {{ median = 10, p99 = {20 if IS_CONTROL else 300} }}
network.latency_ms = {{ median = 2.5, p99 = {10 if IS_CONTROL else 125} }}
store.preset = "tiny"
limits = {{ snapshot_window_chunks = 2, snapshot_chunk_bytes = 512 }}
namespace.files = 6000
load = {{ clients = 4, ops_per_s = 200 }}
schedule.recovery_timeout_s = 13
faults = [{{ kind = "power-loss", target = "follower", disk = "empty" }}]
"""


def shows_bug():
    reports = (run_seed(seed, CAMPAIGN) for seed in range(1, 33))
    return any(report["violations"] or report["abort_reason"] for report in reports)


run_reproducer(shows_bug)
