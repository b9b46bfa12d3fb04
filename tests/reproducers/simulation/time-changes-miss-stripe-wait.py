# Bug: HANG-27
# Seconds: 20
# Cores: 1
"""After the outage of one stripe, changes of a striped directory's times wait for more than 1 s while all stripes serve.

Expected (stripes.md): the stripe wait is at most 1 s. With --control there is no outage.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import has_missed_requirement, run_seed

FAULT = '{ kind = "power-loss", target = "shard", shards = [3], at_s = 1, duration_s = 4 }'
CAMPAIGN = f"""
cluster.shards = 6
disk.flush_latency_ms = {{ median = 1, p99 = 8 }}
namespace.files = 1000
phases = [{{ duration_s = 8 }}]
faults = [{"" if IS_CONTROL else FAULT}]
require.max_stripe_wait_ms.max = 1000

[load]
clients = 200
ops_per_s = 1000
striped_directory_percent = 100
striped_change_percent = 25
mix_percent = {{ create = 50, rename = 10, getattr = 20, setattr = 20 }}
"""


def shows_bug():
    return any(has_missed_requirement(run_seed(seed, CAMPAIGN), "max_stripe_wait_ms") for seed in (0, 30, 37))


run_reproducer(shows_bug)
