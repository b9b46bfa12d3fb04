# Bug: HANG-61
# Seconds: 25
# Cores: 1
"""A nearly full shard never rebuilds a follower while its clients fill the log faster than a snapshot travels.

Clients change the modes of existing files, which adds no data. A follower returns with an empty disk, and its snapshot
takes about 10 s. Expected (S25): it catches up without an operator. With --control the disks are four times as large.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 3 }}
disk.capacity_bytes = {(4 if IS_CONTROL else 1) * 4700 * 1024}
store.preset = "tiny"
network.latency_ms = {{ median = 10, p99 = 12 }}
limits = {{ snapshot_window_chunks = 1, snapshot_chunk_bytes = 8192 }}
namespace.files = 26000
load = {{ clients = 20, ops_per_s = 2000, zipf_exponent = 0, mix_percent = {{ setattr = 100 }} }}
schedule.recovery_timeout_s = 20
faults = [{{ kind = "power-loss", target = "follower", disk = "empty" }}]
"""

run_reproducer(lambda: run_seed(1, CAMPAIGN)["violations"])
