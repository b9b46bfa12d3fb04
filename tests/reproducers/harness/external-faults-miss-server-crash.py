# Bug: VERDICT-3
# Race: the server must abort before the controller has subscribed again
# Seconds: 15
# Cores: 2
"""With `external_faults`, a run passes although a server has crashed after its machine's restart.

The agent and its server are killed, and the agent starts again. The new server aborts 50 ms later, as one does that
fails in its recovery. The agent restarts it, but the controller has not subscribed again yet and never learns of the
exit.
With --control, the server aborts 5 s after the restart.
"""

import os
import pathlib
import resource
import signal
import time

from harness_support import print_verdict, read_report, read_text, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, require, wait_until


def shows_bug(workspace):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    write_campaign(5, "[schedule]\nexternal_faults = true\nmin_healthy_s = 8\n")
    workspace.create_machines([["server"], ["server"], ["server"], ["load"]])
    # The controller reconnects periodically, so each attempt has another downtime.
    for attempt, downtime_s in enumerate([1.3] if IS_CONTROL else [1.3, 1.7, 2.1]):
        pathlib.Path("run.log").write_text("")
        run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", output=f"run{attempt}")
        time.sleep(1)
        send_signal(workspace.find_pids(None, [workspace.agents[0]]), signal.SIGKILL)
        time.sleep(downtime_s)
        workspace.start_agent(0)

        def find_servers():
            return workspace.find_pids("server", [workspace.agents[0]])

        require(wait_until(find_servers, 10, 0.001), "the agent started no server")
        time.sleep(5 if IS_CONTROL else 0.05)
        os.kill(find_servers()[0], signal.SIGABRT)
        print("exit code", run.wait(50))
        print_verdict(read_report(f"run{attempt}"))
        print("agent's log:", [line[28:160] for line in read_text("agent0.log").splitlines() if "SIGABRT" in line][-1:])
        if run.returncode == 0:
            return True
    return False


run_in_workspace(shows_bug)
