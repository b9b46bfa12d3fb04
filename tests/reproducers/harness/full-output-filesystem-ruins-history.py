# Bug: VERDICT-16
# Race: the stream must need space before the watchdog ends the run
# Seconds: 10
# Cores: 1
"""When the output filesystem fills, the run marks `harness.stream` as finished before it has sealed it.

The stream still holds all its records, but its header is then inconsistent, so `check` and `history` refuse the
whole run directory as invalid input. With --control, 64 MiB stay free, and the watchdog ends the run.
"""

import os
import time

from harness_support import fill_filesystem, run_flushline, run_in_workspace, write_campaign
from reproducer import IS_CONTROL


def shows_bug(workspace):
    write_campaign(20)
    workspace.mount_tmpfs("output", 400)
    run = workspace.start_run("campaign.toml", output="output/run")
    time.sleep(2)
    status = os.statvfs("output")
    with open("output/filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - ((64 if IS_CONTROL else 140) << 20))
    if not IS_CONTROL:
        fill_filesystem("output/remainder")
    print("run: exit code", run.wait(150))
    assert run.returncode == 4
    os.unlink("output/filler")
    check, history = run_flushline("check", "output/run"), run_flushline("history", "output/run")
    print("check: exit code", check.returncode, check.stdout.splitlines()[-1])
    print("history: exit code", history.returncode, history.stdout.splitlines()[-1][:200])
    return "harness.stream" in check.stdout and check.returncode == 2


run_in_workspace(shows_bug)
