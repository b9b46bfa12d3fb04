# Bug: HANG-90
# Seconds: 5
# Cores: 1
"""A follower never catches up, because its shard logs more during each snapshot transfer than the leader keeps in memory.

The limit of that backlog is shrunk from 256 MiB to 64 KiB. Expected (S25): the shard recovers. --control keeps the real limit.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 3 }}
store.preset = "tiny"
network.latency_ms = {{ median = 5, p99 = 6 }}
limits.snapshot_window_chunks = 1
limits.snapshot_chunk_bytes = 512
{"" if IS_CONTROL else "limits.snapshot_backlog_bytes = 65535"}
namespace.files = 4000
load = {{ clients = 4, ops_per_s = 400, mix_percent = {{ setattr = 100 }} }}
schedule.recovery_timeout_s = 5
faults = [{{ kind = "power-loss", target = "follower", disk = "empty" }}]
"""

run_reproducer(lambda: run_seed(1, CAMPAIGN)["violations"])
