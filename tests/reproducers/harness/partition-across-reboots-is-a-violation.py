# Bug: VERDICT-31
# Seconds: 35
# Cores: 0.5
"""With external faults, a partition between two server machines that reboot during and after it gave `violation`.

The agents lost their periods, and had other clocks afterwards. Expected: no `violation` from `run` or `check`.
With --control the agents do not restart.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, set_isolation, write_campaign
from reproducer import IS_CONTROL, require


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(25, schedule, "operation_deadline_s = 5\ncross_shard_percent = 50")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", "--continue-after-violation", *options)
    time.sleep(2)
    agent_indexes = [] if IS_CONTROL else range(2)
    set_isolation("on")
    time.sleep(8)
    workspace.restart_agents(agent_indexes, clock_offset_s=2000)
    time.sleep(11)
    set_isolation("off")
    workspace.restart_agents(agent_indexes, clock_offset_s=1000)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
