# Bug: VERDICT-50
# Seconds: 40
# Cores: 0.5
"""With external faults, a link failure of 3 s made a run pass in which the shard then hung for 20 s on healthy links.

SIGSTOP stands for a server that hangs by itself after a disconnection. The deadline is 5 s, so the link explains no timeout.
Expected: no `pass`. With --control the link stays up.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n[require]\noffered_load_percent = 50\n"
    write_campaign(30, schedule, "operation_deadline_s = 5\ncross_shard_percent = 0")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", *options)
    pids = workspace.find_pids("server", [workspace.agents[0]])
    assert len(pids) == 1
    time.sleep(2)
    if not IS_CONTROL:
        run_shell("ip link set port0 nomaster")
    time.sleep(3)
    send_signal(pids, signal.SIGSTOP)
    run_shell("ip link set port0 master bridge0")
    time.sleep(20)
    send_signal(pids, signal.SIGCONT)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    print("timeouts:", report["operations"]["timed_out"], "check: exit code", run_flushline("check", "run").returncode)
    print("outages:", [(item["targets"], round(item["start_s"], 1), round(item["end_s"], 1)) for item in report["faults"]])
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    return run.returncode == 0


run_in_workspace(shows_bug)
