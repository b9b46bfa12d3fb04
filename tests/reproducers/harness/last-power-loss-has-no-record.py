# Bug: VERDICT-32
# Seconds: 2
# Cores: 0.5
"""`disk serve` dropped the record of its last crash and exited with 0, if no `power-on` followed a failed write of it.

`replay` then exited with 0 too. Expected: the record is written at the exit, or `disk serve` fails.
With --control the output filesystem is never full.
"""

import os
import pathlib

from harness_support import fill_filesystem, run_flushline, run_in_workspace
from reproducer import BINARY, IS_CONTROL, wait_until


def write_until_power_loss():
    pathlib.Path("served/control").write_text("power-off at=4\n")
    descriptor = os.open("served/disk", os.O_RDWR)
    try:
        for index in range(8):
            os.pwrite(descriptor, os.urandom(65536), index * 65536)
    except OSError as error:
        print("the interrupted write gives:", error)
    os.close(descriptor)


def shows_bug(workspace):
    workspace.mount_tmpfs("output", 8)
    os.mkdir("served")
    arguments = [BINARY, "disk", "serve", "served", "--size-mib", 8, "--output", "output/run"]
    server = workspace.start_process(arguments, "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 10)
    write_until_power_loss()
    pathlib.Path("served/control").write_text("power-on\n")
    if not IS_CONTROL:
        fill_filesystem("output/filler")
    write_until_power_loss()
    pathlib.Path("output/filler").unlink(missing_ok=True)
    server.terminate()
    print("disk serve: exit code", server.wait(20))
    replay = run_flushline("replay", "output/run")
    record_count = replay.stdout.count("pending writes")
    print(f"replay: exit code {replay.returncode}, replays {record_count} of 2 crashes")
    return record_count < 2 and server.returncode == replay.returncode == 0


run_in_workspace(shows_bug)
