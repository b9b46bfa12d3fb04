# Bug: VERDICT-33
# Seconds: 8
# Cores: 1
"""A passing run that is killed while it packs had no report, and `check` called it `inconclusive`.

The report was written only after the packing. Expected: interrupted packing does not change the verdict.
With --control the run is not killed.
"""

import os
import pathlib

from harness_support import read_text, run_flushline, run_in_workspace
from reproducer import BINARY, IS_CONTROL, require, wait_until

CAMPAIGN = """
cluster.shards = 2
namespace.files = 200000
load = { clients = 16, ops_per_s = 1000 }
schedule = { power_off_s = 0.1, min_healthy_s = 0.05 }
faults = [{ kind = "power-loss", target = "shard", count = 5, flush_stall_s = 0.05 }]
require.offered_load_percent = 1
"""


def shows_bug(workspace):
    pathlib.Path("campaign.toml").write_text(CAMPAIGN)
    run = workspace.start_process([BINARY, "run", "campaign.toml", "--pack", "all", "--output", "run"], "run.log")
    assert wait_until(lambda: "packing" in read_text("run.log"), 120, 0.001), read_text("run.log")
    if not IS_CONTROL:
        run.kill()
    require(run.wait(120) in (0, -9), read_text("run.log"))
    check = run_flushline("check", "run")
    print(check.stdout)
    return check.returncode != 0 and not os.path.exists("run/report.json")


run_in_workspace(shows_bug)
