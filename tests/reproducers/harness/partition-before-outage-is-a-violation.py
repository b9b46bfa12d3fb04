# Bug: VERDICT-31
# Seconds: 35
# Cores: 0.5
"""With external faults, a short partition that ended in a long outage of one machine gave `violation`.

Operations waited through both. Expected: no `violation` from `run` or `check`. With --control there is only the outage.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, set_isolation, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(6, schedule, "operation_deadline_s = 16\ncross_shard_percent = 50")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", "--continue-after-violation", *options)
    time.sleep(2)
    set_isolation("off" if IS_CONTROL else "on")
    time.sleep(3.5)
    workspace.agents[1].kill()
    workspace.agents[1].wait()
    set_isolation("off")
    time.sleep(18)
    workspace.start_agent(1)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(IS_CONTROL or report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
