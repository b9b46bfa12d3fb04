# Bug: VERDICT-7
# Race: on a busy machine, recorded starvation excuses the timeouts
# Seconds: 30
# Cores: 1
"""A link outage of the harness's own load machine gives the verdict `violation`.

The machine is cut off from the controller and all servers for 23 s, which is below the 32 s after which a silent
agent is an `error`. The servers are healthy throughout. With --control, the machine's processes are stopped for that
time instead.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, run_shell


def shows_bug(workspace):
    write_campaign(35)
    workspace.create_machines([["server"], ["server"], ["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml")
    time.sleep(2)
    if IS_CONTROL:
        pids = workspace.find_pids(None, [workspace.agents[3]])
        send_signal(pids, signal.SIGSTOP)
        time.sleep(23)
        send_signal(pids, signal.SIGCONT)
    else:
        run_shell("ip link set port3 nomaster; sleep 23; ip link set port3 master bridge0")
    print("exit code", run.wait(140))
    print_verdict(read_report())
    return run.returncode == 1


run_in_workspace(shows_bug)
