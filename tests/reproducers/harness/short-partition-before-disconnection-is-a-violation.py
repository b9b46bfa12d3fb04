# Bug: VERDICT-44
# Race: the first failed probes of the partition and of the disconnection must be at most 2 s apart
# Seconds: 75
# Cores: 0.5
"""With external faults, a partition that becomes the disconnection of one machine after 2.2 s gave `violation`.

Expected: no `violation` from `run` or `check`. With --control there are only the disconnections.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, set_isolation, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    write_campaign(70, schedule, "operation_deadline_s = 5\ncross_shard_percent = 50")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    run = workspace.start_run("campaign.toml", "--continue-after-violation", *options)
    time.sleep(2)
    for _ in range(5):
        set_isolation("off" if IS_CONTROL else "on")
        time.sleep(2.2)
        run_shell("ip link set port1 down")
        set_isolation("off")
        time.sleep(5)
        run_shell("ip link set port1 up")
        time.sleep(6.1)
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(IS_CONTROL or report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
