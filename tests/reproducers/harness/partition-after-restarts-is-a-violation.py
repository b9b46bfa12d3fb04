# Bug: VERDICT-31
# Seconds: 30
# Cores: 1
"""With external faults, a partition between two server machines whose agents have restarted gave `violation`.

A restarted agent probed no link. Expected: no `violation` from `run` or `check`.
With --control the agents do not restart.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, set_isolation, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(18, schedule, "operation_deadline_s = 5\ncross_shard_percent = 50")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", *options)
    time.sleep(2)
    workspace.restart_agents([] if IS_CONTROL else range(2))
    time.sleep(4)
    set_isolation("on")
    time.sleep(8)
    set_isolation("off")
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
