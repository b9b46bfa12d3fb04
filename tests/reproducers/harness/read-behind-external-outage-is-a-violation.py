# Bug: VERDICT-38
# Seconds: 20
# Cores: 1
"""With external faults, a read that waited for a transaction with a disconnected shard gave `violation`.

The servers record no lock waits then, so the read seemed to need only its healthy shard.
Expected: no `violation` from `run` or `check`. With --control no operation spans shards.
"""

import time

from harness_support import print_verdict, read_report, run_flushline, run_in_workspace, write_campaign
from reproducer import IS_CONTROL, require, run_shell


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n"
    load_keys = "operation_deadline_s = 5\nmix_percent = { readdir = 50, rename = 50 }"
    write_campaign(12, schedule, f"{load_keys}\ncross_shard_percent = {0 if IS_CONTROL else 50}")
    workspace.create_machines([["server"], ["server"], ["load"]])
    options = ["--inventory", "inventory.toml", "--set", "cluster.replicas=1", "--set", "cluster.shards=2"]
    options += ["--set", "load.ops_per_s=2000", "--set", "load.clients=100", "--continue-after-violation"]
    run = workspace.start_run("campaign.toml", *options)
    time.sleep(2)
    run_shell("ip link set port1 down; sleep 8; ip link set port1 up")
    print("run: exit code", run.wait(140))
    report = read_report()
    print_verdict(report)
    require(report["operations"]["timed_out"] > 0, "no operation timed out")
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode)
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
