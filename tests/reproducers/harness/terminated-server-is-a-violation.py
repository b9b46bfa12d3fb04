# Bug: VERDICT-9
# Seconds: 5
# Cores: 1
"""A plain `kill PID` of a server by another program gives the verdict `violation` instead of `inconclusive`.

With --control, the signal is SIGKILL instead of SIGTERM.
"""

import os
import signal
import time

from harness_support import print_verdict, read_report, run_in_workspace, write_campaign
from reproducer import IS_CONTROL


def shows_bug(workspace):
    write_campaign(8)
    run = workspace.start_run("campaign.toml")
    time.sleep(2)
    os.kill(workspace.find_pids("server")[0], signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
    print("exit code", run.wait(150))
    print_verdict(read_report())
    assert run.returncode in (1, 3, 4)
    return run.returncode == 1


run_in_workspace(shows_bug)
