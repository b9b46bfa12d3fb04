# Bug: HANG-25
# Expected failure: violation unexplained-timeout
# Seconds: 15
# Cores: 1
"""The creates of 30,000 clients time out on a full shard, because no space is left for their reply records.

Expected: each fails with ENOSPC. With --control the disk is large.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster = {{ shards = 1, replicas = 1 }}
disk = {{ capacity_bytes = {(128 if IS_CONTROL else 4) << 20} }}
store.preset = "tiny"
load = {{ clients = 30000, conflict_percent = 10 }}
phases = [
  {{ duration_s = 25, ops_per_s = 1500, mix_percent = {{ create = 60, setattr = 40 }} }},
  {{ duration_s = 3, ops_per_s = 300, mix_percent = {{ unlink = 100 }} }},
]
require.offered_load_percent = 1

[namespace]
files = 28000
depth = {{ min = 2, median = 3, max = 5 }}
name_bytes = {{ min = 1, median = 8, max = 40 }}
directory_sizes = [{{ entries = [1, 8], percent_of_files = 100 }}]
"""

run_reproducer(lambda: bool(run_seed(1, CAMPAIGN)["violations"]))
