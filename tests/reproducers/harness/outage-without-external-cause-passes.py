# Bug: VERDICT-21
# Seconds: 20
# Cores: 0.5
"""With external faults, a run gave `pass` although a shard stopped serving while all machines and links were up.

SIGSTOP stands for a server that hangs by itself. Expected: `inconclusive`, with a gap that names the outage.
With --control the server's machine is disconnected instead, which explains the timeouts.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(12, schedule, "operation_deadline_s = 5")
    workspace.create_machines([["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--continue-after-violation"]
    run = workspace.start_run("campaign.toml", *options)
    pids = workspace.find_pids("server")
    assert len(pids) == 1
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
    has_gap = any("none of its servers restarted and no link failed" in gap for gap in report["gaps"])
    return has_gap == IS_CONTROL or run.returncode not in ([0, 3] if IS_CONTROL else [3])


run_in_workspace(shows_bug)
