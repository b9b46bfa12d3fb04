# Bug: VERDICT-42
# Seconds: 35
# Cores: 0.5
"""With external faults, a short failure of an unrelated machine made a run pass in which a shard hung for 20 s.

SIGSTOP stands for a server that hangs by itself. Only the agent of the other shard's machine restarts, during the last
second of the hang and so after thousands of timeouts. Expected: no `pass`. With --control that agent keeps running.
"""

import signal
import time

from harness_support import print_verdict, read_report, run_in_workspace, send_signal, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n[require]\noffered_load_percent = 50\n"
    write_campaign(25, schedule, "operation_deadline_s = 5\ncross_shard_percent = 0")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", *options)
    pids = workspace.find_pids("server", [workspace.agents[0]])
    assert len(pids) == 1
    time.sleep(2)
    send_signal(pids, signal.SIGSTOP)
    time.sleep(19)
    if not IS_CONTROL:
        workspace.agents[1].kill()
        workspace.agents[1].wait()
    time.sleep(1)
    if not IS_CONTROL:
        workspace.start_agent(1)
    send_signal(pids, signal.SIGCONT)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    print("timeouts:", report["operations"]["timed_out"])
    print("outages:", [(item["targets"], round(item["start_s"], 1), round(item["end_s"], 1)) for item in report["faults"]])
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    return run.returncode == 0


run_in_workspace(shows_bug)
