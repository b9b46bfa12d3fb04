# Bug: VERDICT-40
# Seconds: 10
# Cores: 1
"""After a run has lost an agent, `replay` called the downloaded records of the other agents missing once those stopped.

remote.json made it replay only on the agents. Expected: it reproduces each record in run/crashes, as `--crash ID` does.
With --control the other agents keep running.
"""

import glob
import os
import pathlib
import signal

from harness_support import run_flushline, run_in_workspace, send_signal
from reproducer import IS_CONTROL, require, wait_until

CAMPAIGN = """
cluster.shards = 1
namespace.files = 100
load = { clients = 8, ops_per_s = 100 }
faults = [{ kind = "power-loss", target = "shard", count = 1000 }]
"""


def shows_bug(workspace):
    pathlib.Path("campaign.toml").write_text(CAMPAIGN)
    workspace.create_machines([["server", "load"], ["server"], ["server"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml")
    assert wait_until(lambda: len(glob.glob("agent1/deployments/*/crashes/*.crash")) > 2, 120)
    send_signal(workspace.find_pids(None, [workspace.agents[1]]), signal.SIGKILL)
    require(run.wait(100) == 4 and os.path.isdir("run/crashes"), "the run downloaded no record")
    names = sorted(os.listdir("run/crashes"))
    if not IS_CONTROL:
        send_signal(workspace.find_pids(None), signal.SIGKILL)
    replay = run_flushline("replay", "run")
    print("downloaded records:", names, "\n" + replay.stdout)
    return any(f"crash {name.removesuffix('.crash')}: " not in replay.stdout for name in names)


run_in_workspace(shows_bug)
