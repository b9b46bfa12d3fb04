# Bug: VERDICT-43
# Seconds: 20
# Cores: 0.5
"""With external faults, the restart of a server machine that holds no replica ended a healthy run with `error`.

Expected: the same `pass` as without that restart. With --control only the machine with the replica restarts.
"""

import time

from harness_support import print_verdict, read_report, read_text, run_in_workspace, write_campaign
from reproducer import IS_CONTROL


def shows_bug(workspace):
    schedule = "[schedule]\nexternal_faults = true\nmin_healthy_s = 1\n[require]\noffered_load_percent = 50\n"
    write_campaign(10, schedule)
    workspace.create_machines([["server"], ["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml", "--set", "cluster.replicas=1")
    is_used = [bool(workspace.find_pids("server", [workspace.agents[index]])) for index in range(2)]
    assert sum(is_used) == 1
    time.sleep(2)
    workspace.restart_agents([index for index in range(2) if is_used[index] or not IS_CONTROL])
    print("run: exit code", run.wait(200))
    print_verdict(read_report())
    print(read_text("run.log").splitlines()[-1])
    return run.returncode == 4


run_in_workspace(shows_bug)
