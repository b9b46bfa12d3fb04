# Bug: CRASH-4
# Seconds: 25
# Cores: 1
"""The checker held all records of 128 ms at once, so its memory grew with a backlog that was released in that time.

One shard's decisions are dropped for 28 s, which holds back the notices for 200 watchers. Expected: the peak of `check`
is within 32 MiB of that for a run without the fault. With --control the fault lasts 1 s.
"""

import pathlib
import re
import subprocess
import time

from harness_support import read_text, run_flushline
from reproducer import BINARY, IS_CONTROL, run_reproducer

MAX_GROWTH_MIB = 32
CAMPAIGN = """
cluster = { shards = 3, replicas = 1 }
namespace.files = 10000
load = { clients = 200, watching_clients = 200, ops_per_s = 4000, cross_shard_percent = 20, operation_deadline_s = 1 }
phases = [{ duration_s = 30 }]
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
duration_s = {1 if IS_CONTROL else 28}
"""


def measure_peak_mib(campaign, output_directory):
    """Returns the peak of the anonymous memory of `check`, which leaves out the mapped history."""
    pathlib.Path("campaign.toml").write_text(campaign)
    result = run_flushline("sim", "campaign.toml", "--output", output_directory)
    assert result.returncode == 0, result.stdout
    check = subprocess.Popen([BINARY, "check", output_directory, "--jobs", "1"])
    peak_kib = 0
    while check.poll() is None:
        peak_kib = max([peak_kib, *map(int, re.findall(r"RssAnon:\s+(\d+)", read_text(f"/proc/{check.pid}/status")))])
        time.sleep(0.01)
    assert check.returncode == 0
    return peak_kib >> 10


def shows_bug():
    healthy_mib = measure_peak_mib(CAMPAIGN, "healthy")
    growth_mib = measure_peak_mib(CAMPAIGN + FAULT, "faulted") - healthy_mib
    print(f"the backlog costs {growth_mib} MiB, beyond {healthy_mib} MiB")
    return growth_mib > MAX_GROWTH_MIB


run_reproducer(shows_bug)
