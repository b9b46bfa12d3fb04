# Bug: OTHER-11
# Seconds: 60
# Cores: 1
"""A shard on slow CPUs at five times its capacity starts elections, although no fault is injected.

Expected: no spurious election. With --control the load stays at the shard's capacity.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import has_missed_requirement, run_seed

CAMPAIGN = f"""
cluster.shards = 1
cpu.slowdown = 20.5
network.client_processes = 20
namespace.files = 1000
load = {{ clients = 20, ops_per_s = 400 }}
phases = [
  {{ duration_s = 3 }},
  {{ duration_s = 3, ops_per_s = 5600 }},
  {{ duration_s = 10, ops_per_s = {5600 if IS_CONTROL else 35_000} }},
  {{ duration_s = 7 }},
]
require = {{ refused_operations = {0 if IS_CONTROL else 1}, max_spurious_elections = 0 }}
"""


def shows_bug():
    return any(has_missed_requirement(run_seed(seed, CAMPAIGN), "max_spurious_elections") for seed in (2, 6, 8, 9))


run_reproducer(shows_bug)
