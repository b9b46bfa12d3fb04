# Bug: VERDICT-7
# Race: on a busy machine, recorded starvation excuses the timeouts
# Seconds: 20
# Cores: 1
"""An outage between the load machine and the servers, which spares the controller's connections, gives `violation`.

The servers are healthy throughout. Expected: `inconclusive` from `run` and `check`. With --control there is no outage.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def set_isolation(state):
    """An isolated port of a bridge reaches only the bridge itself and the ports that are not isolated."""
    for index in range(2):
        run_shell(f"ip link set port{index} type bridge_slave isolated {state}")


def shows_bug(workspace):
    write_campaign(12, load_keys="operation_deadline_s = 5")
    workspace.create_machines([["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", "--set", "cluster.replicas=1")
    time.sleep(2)
    if not IS_CONTROL:
        set_isolation("on")
        time.sleep(7)
        set_isolation("off")
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(IS_CONTROL or report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
