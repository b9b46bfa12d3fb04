# Bug: HANG-90
# Seconds: 5
# Cores: 1
"""Each restart of a shard costs a follower another, larger snapshot, while the data grows faster than snapshots travel.

One outage puts a voter behind the retained log. It then reported itself as a follower with its snapshot alone, so the
next power loss discarded the entries that the leader had kept for it. Expected: the shard recovers from every
fault. With --control that outage lasts 1 ms.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 3 }}
store = {{ preset = "tiny", checkpoint_bytes = 262144, table_bytes = 131072, block_bytes = 4096, cache_bytes = 8388608 }}
network.latency_ms = {{ median = 4, p99 = 6 }}
limits = {{ snapshot_window_chunks = 2, snapshot_chunk_bytes = 512 }}
namespace = {{ files = 40, name_bytes = {{ min = 255, median = 255, max = 255 }} }}
load = {{ clients = 3, ops_per_s = 2000, mix_percent = {{ symlink = 60, unlink = 30, lookup = 10 }} }}
schedule = {{ min_healthy_s = 0.05, power_off_s = 0.01, recovery_timeout_s = 3 }}
faults = [
  {{ kind = "power-loss", target = "follower", at_s = 0.5, duration_s = {0.001 if IS_CONTROL else 0.6} }},
  {{ kind = "power-loss", target = "shard", at_s = 1.2, flush_stall_s = 0.1 }},
  {{ kind = "power-loss", target = "shard", at_s = 1.3, flush_stall_s = 0.1 }},
  {{ kind = "power-loss", target = "shard", at_s = 1.4, flush_stall_s = 0.1 }},
]
"""


def shows_bug():
    report = run_seed(1, CAMPAIGN)
    return report["violations"] or report["abort_reason"]


run_reproducer(shows_bug)
