# Bug: VERDICT-39
# Race: the agent must die during the download of the base image
# Seconds: 10
# Cores: 1
"""If a run loses an agent after the download of its crash records but before that of their base image, `replay` exited with 1.

The run wrote remote.json only for a missing record, so `replay` never asked the restarted agent for the image.
Expected: `replay` exits with 0 once the agent is back. With --control the agent is killed before the records arrive.
"""

import os
import pathlib
import signal

from harness_support import print_verdict, read_report, read_text, run_flushline, run_in_workspace, send_signal
from reproducer import IS_CONTROL, require, wait_until

CAMPAIGN = """
cluster.shards = 1
namespace.files = 100000
load = { clients = 8, ops_per_s = 200 }
faults = [{ kind = "power-loss", target = "shard", count = 2 }]
require.offered_load_percent = 1
"""


def shows_bug(workspace):
    pathlib.Path("campaign.toml").write_text(CAMPAIGN)
    workspace.create_machines([["server", "load"], ["server"], ["server"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml")
    # The run downloads the base image of a shard from the last agent that has it.
    agent_pids = workspace.find_pids(None, [workspace.agents[2]])

    def has_reached_trigger():
        return "collecting the files" in read_text("run.log") if IS_CONTROL else os.path.isdir("run/images")

    require(wait_until(has_reached_trigger, 60, 0.0002), read_text("run.log"))
    send_signal(agent_pids, signal.SIGKILL)
    print("run: exit code", run.wait(100))
    print_verdict(read_report())
    require(run.returncode == 4, "the download ended before the kill")
    print("remote.json exists:", os.path.exists("run/remote.json"))
    workspace.start_agent(2)
    replay = run_flushline("replay", "run")
    print(replay.stdout, "replay: exit code", replay.returncode)
    return replay.returncode != 0


run_in_workspace(shows_bug)
