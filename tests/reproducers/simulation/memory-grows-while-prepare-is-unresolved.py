# Bug: CRASH-4
# Expected failure: the unresolved prepares cost \d+ MiB
# Race: the peak of the resident memory depends on the allocator
# Seconds: 25
# Cores: 1
"""The memory of a checked run grows with every operation for as long as a prepare is unresolved.

One shard's decisions are dropped for 58 s, under 4,000 operations/s that time out after 1 s. That costs about 1 MiB per second.
Expected: the peak is within 32 MiB of that of a run without the fault. With --control the fault lasts 1 s.
"""

import pathlib
import resource

from harness_support import run_flushline
from reproducer import IS_CONTROL, run_reproducer

MAX_GROWTH_MIB = 32
CAMPAIGN = """
cluster = { shards = 3, replicas = 1 }
namespace.files = 10000
load = { clients = 200, ops_per_s = 4000, cross_shard_percent = 20, operation_deadline_s = 1 }
phases = [{ duration_s = 60 }]
require = { offered_load_percent = 1, max_timeouts = 10_000_000 }
"""
FAULT = f"""
[[faults]]
kind = "drop"
target = "shard"
shards = [2]
message_types = ["decision"]
message_count = 100_000_000
at_s = 1
duration_s = {1 if IS_CONTROL else 58}
"""


def measure_peak_mib(campaign):
    """Returns the highest peak of this run and the earlier ones."""
    pathlib.Path("campaign.toml").write_text(campaign)
    # With --output, the recorded history would hide the growth.
    result = run_flushline("sim", "campaign.toml")
    assert result.returncode == 0, result.stdout
    return resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10


def shows_bug():
    healthy_mib = measure_peak_mib(CAMPAIGN)
    growth_mib = measure_peak_mib(CAMPAIGN + FAULT) - healthy_mib
    print(f"the unresolved prepares cost {growth_mib} MiB, beyond {healthy_mib} MiB")
    return growth_mib > MAX_GROWTH_MIB


run_reproducer(shows_bug)
