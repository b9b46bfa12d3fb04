# Bug: VERDICT-41
# Seconds: 25
# Cores: 0.5
"""With external faults, `check` gave `pass` for a run that is `inconclusive` because a shard hung without a cause.

SIGSTOP stands for a server that hangs by itself. Expected: `run` and `check` have the same exit code.
With --control the server's machine is disconnected instead, which explains the timeouts.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    # The requirement tolerates a late load process on a busy machine.
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n[require]\noffered_load_percent = 50\n"
    write_campaign(12, schedule, "operation_deadline_s = 5")
    workspace.create_machines([["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", "--set", "cluster.replicas=1")
    pids = workspace.find_pids("server")
    time.sleep(2)
    for link_state, signal_number, duration_s in [("down", signal.SIGSTOP, 7), ("up", signal.SIGCONT, 0)]:
        if IS_CONTROL:
            run_shell(f"ip link set port0 {link_state}")
        else:
            send_signal(pids, signal_number)
        time.sleep(duration_s)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print(check.stdout, "check: exit code", check.returncode, "timeouts:", report["operations"]["timed_out"])
    return check.returncode != run.returncode


run_in_workspace(shows_bug)
