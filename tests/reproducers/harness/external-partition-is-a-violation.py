# Bug: VERDICT-31
# Seconds: 25
# Cores: 1
"""With external faults, disconnecting two server machines from each other gave `violation`.

The controller and the load machine reach every machine throughout, and each shard keeps its leader. So the controller
sees no outage, and only the agents' probes do. Expected: no `violation` from `run` or `check`.
With --control the same partition hits a run without `external_faults`.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, set_isolation, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    schedule = "" if IS_CONTROL else "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(14, schedule, "operation_deadline_s = 5\ncross_shard_percent = 50")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", *options)
    time.sleep(2)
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
