# Bug: OTHER-12
# Expected failure: violation (unexplained-timeout|recovery-timeout)
# Race: the transfer must stall, as in about five of six seeds
# Seconds: 40
# Cores: 1
"""One shard of the profile "exhausted reserve" violates liveness with the shrunk snapshot limits that other profiles have.

A follower with an empty disk needs a snapshot. Its transfer throttles the mutations, and then nearly stops itself.
Expected: every seed passes. With --control the limits are the real ones, as in the embedded campaign's profile.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = """
cluster = { shards = 1, replicas = 3 }
disk = { capacity_bytes = 4194304, atomic_write_bytes = 4096, flush_latency_ms = { median = 0.1, p99 = 1 } }
store.preset = "tiny"
network.latency_ms = { median = 2, p99 = 15 }
schedule.recovery_timeout_s = 20
faults = [{ kind = "power-loss", target = "follower", disk = "empty", duration_s = 1 }]
require.offered_load_percent = 25

[namespace]
files = 29000
depth = { min = 2, median = 3, max = 5 }
name_bytes = { min = 1, median = 8, max = 40 }
directory_sizes = [{ entries = [1, 8], percent_of_files = 100 }]

[load]
clients = 300
ops_per_s = 1500
zipf_exponent = 0
mix_percent = { setattr = 30, open = 35, close = 2, rename = 10, create = 10, unlink = 3, lookup = 10 }
"""
LIMITS = """
[limits]
snapshot_window_chunks = 2
snapshot_chunk_bytes = 512
held_messages = 4
applied_per_advance = 2
pending_reads = 2
"""

run_reproducer(lambda: any(run_seed(seed, CAMPAIGN + ("" if IS_CONTROL else LIMITS))["violations"] for seed in (1, 2, 3)))
