# Bug: HANG-88
# Expected failure: missed max_timeouts
# Seconds: 30
# Cores: 1
"""A nearly full shard with two healthy replicas lets changes of modes time out while it rebuilds a follower.

The log must last until the snapshot has arrived, which takes longer than the clients' deadline of 8 s. Expected (S40):
no call times out. With --control the disks are four times as large.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import has_missed_requirement, run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 3 }}
disk.capacity_bytes = {(4 if IS_CONTROL else 1) * 4700 * 1024}
store.preset = "tiny"
network.latency_ms = {{ median = 10, p99 = 12 }}
limits = {{ snapshot_window_chunks = 1, snapshot_chunk_bytes = 8192 }}
namespace.files = 26000
load = {{ clients = 20, ops_per_s = 2000, zipf_exponent = 0, operation_deadline_s = 8, mix_percent = {{ setattr = 100 }} }}
schedule.recovery_timeout_s = 20
faults = [{{ kind = "power-loss", target = "follower", disk = "empty" }}]
"""

run_reproducer(lambda: has_missed_requirement(run_seed(1, CAMPAIGN), "max_timeouts"))
