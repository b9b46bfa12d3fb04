# Bug: VERDICT-6
# Race: the server must need space before the watchdog ends the run
# Seconds: 15
# Cores: 2
"""When the filesystem of one agent fills, the harness blames the service.

The harness cannot write its own history, so it ends the server. It then reports that exit as a `liveness` violation
in report.json and junit.xml. `flushline check` exits with 1, although a run that ended with `error` must be
`inconclusive`.
With --control, the filesystem does not fill.
"""

import os
import time

from harness_support import (
    fill_filesystem,
    print_verdict,
    read_report,
    read_text,
    run_flushline,
    run_in_workspace,
    write_campaign,
)
from reproducer import IS_CONTROL, require, wait_until


def shows_bug(workspace):
    write_campaign(25)
    workspace.mount_tmpfs("agent1", 300)
    workspace.create_machines([["server"], ["server"], ["server"], ["load"]])
    run = workspace.start_run("campaign.toml", "--inventory", "inventory.toml")
    time.sleep(2)
    if not IS_CONTROL:
        fill_filesystem("agent1/filler")
        server_pid = workspace.find_pids("server", [workspace.agents[1]])[:1]
        require(
            wait_until(lambda: not server_pid or not read_text(f"/proc/{server_pid[0]}/cmdline"), 22, 0.001),
            "the server did not exit",
        )
        os.unlink("agent1/filler")
    print("run: exit code", run.wait(120))
    print_verdict(read_report())
    check = run_flushline("check", "run")
    print("check: exit code", check.returncode, check.stdout.splitlines()[-1])
    return 1 in (run.returncode, check.returncode)


run_in_workspace(shows_bug)
