# Bug: VERDICT-11
# Seconds: 5
# Cores: 1
"""A scenario with `power-on --disk foreign` gives `violation` on a correct service.

`recover` must end every fault, and is implied at the end. It leaves the foreign disk in place, and reports the
replica's right refusal to use that disk as a `liveness` violation. `minimize` prints scenarios of this form for the
rule `foreign-disk-used`, so they still fail after the fix. With --control, the disk is an old one.
"""

import pathlib

from harness_support import run_flushline, run_in_workspace
from reproducer import IS_CONTROL


def shows_bug(workspace):
    disk = "old" if IS_CONTROL else "foreign"
    pathlib.Path("disk.scenario").write_text(
        f"set cluster.shards=2\nc1: create /f\ns0r1: power-off\ns0r1: power-on --disk {disk}\nrecover\n"
    )
    result = run_flushline("scenario", "disk.scenario", "--output", "output")
    print(result.stdout)
    return result.returncode == 1


run_in_workspace(shows_bug)
