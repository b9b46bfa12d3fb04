# Bug: HANG-2
# Race: a seed must fragment the free space
# Seconds: 15
# Cores: 1
"""A nearly full shard with 16 KB of extended attributes per inode stops for good, even for removals.

Expected: the shard refuses growth, and keeps serving removals and deciding transactions.
With --control the disks are large.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 2, replicas = 1 }}
disk = {{ capacity_bytes = {(128 if IS_CONTROL else 4) << 20}, flush_latency_ms = {{ median = 1, p99 = 8 }} }}
store.preset = "tiny"
namespace.files = 1000
limits.overflow_xattr_bytes = 1
load = {{ clients = 100, xattr_bytes = 16000, cross_shard_percent = 100, zipf_exponent = 0 }}
phases = [
  {{ duration_s = 8, ops_per_s = 300, mix_percent = {{ setxattr = 100 }} }},
  {{ duration_s = 3, ops_per_s = 300, mix_percent = {{ link = 30, rename = 50, unlink = 20 }} }},
]
require.offered_load_percent = 25

[[faults]]
kind = "drop"
target = "cluster"
message_types = ["vote"]
message_count = 1_000_000
background = true
at_s = 8
duration_s = 2.5
"""


def shows_bug():
    if not IS_CONTROL and any(run_seed(seed)["violations"] for seed in (4001485, 8105696, 8110875, 8112765)):
        return True
    return any(run_seed(seed, CAMPAIGN)["violations"] for seed in range(1012, 1016))


run_reproducer(shows_bug)
