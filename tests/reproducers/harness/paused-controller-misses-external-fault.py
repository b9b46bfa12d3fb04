# Bug: VERDICT-30
# Seconds: 25
# Cores: 1
"""With external faults, a machine's outage during a stall of the controller gave `violation`.

Only the controller observes such outages, so its recorded starvation must excuse a timeout.
Expected: `inconclusive` from `run` and `check`. With --control the controller runs throughout the outage.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    write_campaign(14, "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n", "operation_deadline_s = 5")
    workspace.create_machines([["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", "--set", "cluster.replicas=1")
    time.sleep(2)
    if not IS_CONTROL:
        run.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    run_shell("ip link set port0 down; sleep 7; ip link set port0 up; sleep 3")
    run.send_signal(signal.SIGCONT)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    print("starvation:", report["starvation"])
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
