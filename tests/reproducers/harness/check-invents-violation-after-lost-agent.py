# Bug: VERDICT-2
# Race: the agent must die while the check is completing
# Seconds: 10
# Cores: 2
"""`flushline check` reports a safety violation of a correct service, because a lost agent's history is missing.

The load agent dies after the servers have stopped, while the check is completing. The run rightly has a gap and no
violation, and downloads the other agents' streams. `check` takes those for the whole history. With --control, the
agent dies during the load.
"""

import subprocess
import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, write_campaign
from reproducer import BINARY, IS_CONTROL


def shows_bug(workspace):
    write_campaign(3)
    workspace.create_machines([["server"], ["server"], ["server"], ["load"]])
    for attempt in range(8):
        output = f"run{attempt}"
        run = subprocess.Popen(
            [
                BINARY,
                "run",
                "campaign.toml",
                "--set",
                "load.ops_per_s=3000",
                "--inventory",
                "inventory.toml",
                "--output",
                output,
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        workspace.processes.append(run)
        for line in run.stderr:
            if ("clients and the faults" if IS_CONTROL else "completing the check") in line:
                time.sleep(2 * IS_CONTROL)
                workspace.agents[3].kill()
        run.wait()
        workspace.agents[3].wait(5)
        workspace.start_agent(3)
        report = read_report(output)
        if any("history of an agent is unavailable" in gap for gap in report["gaps"]):
            check = run_flushline("check", output)
            print(f"attempt {attempt}: run exits with {run.returncode}")
            print_verdict(report)
            print(f"check exits with {check.returncode}\n{check.stdout[:900]}")
            return check.returncode in (0, 1)
    raise RuntimeError("the agent never died during the check")


run_in_workspace(shows_bug)
