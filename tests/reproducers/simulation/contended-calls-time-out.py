# Bug: HANG-26
# Race: a seed must overload the contended names
# Seconds: 30
# Cores: 1
"""Cross-shard renames of a few names, above their capacity, time out with an unknown outcome instead of being refused.

No fault is injected. Expected: every operation completes or is refused. With --control the rate is low.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

CAMPAIGN = f"""
cluster.shards = 4
disk.flush_latency_ms = {{ median = 20, p99 = 60 }}
namespace.files = 40
phases = [{{ duration_s = 4 }}]
require.offered_load_percent = 1

[load]
clients = 200
ops_per_s = {50 if IS_CONTROL else 4000}
cross_shard_percent = 100
conflict_percent = 90
mix_percent = {{ rename = 60, create = 40 }}
"""


def shows_bug():
    timeout_count = run_seed(1, CAMPAIGN)["operations"]["timed_out"]
    print(f"{timeout_count} operations timed out")
    return timeout_count > 0


run_reproducer(shows_bug)
