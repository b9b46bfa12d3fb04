# Bug: WRONG-50
# Seconds: 10
# Cores: 0.5
"""WRONG-45 by repetition. On a full filesystem `configure` fails because no file has the change. The agent keeps it in
memory, so the repetition finds nothing to change and exits with 0. The setting is lost at the next start.

Expected: a setting that was confirmed survives a restart. With --control the filesystem has space.
"""

import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL


def test_repetition(testbed):
    testbed.mount_tmpfs("cluster", "256m")
    testbed.run_command("cluster up --shards 1 --capacity-gib 1")
    if not IS_CONTROL:
        subprocess.run("cat /dev/zero >cluster/filler 2>/dev/null", shell=True)
    exit_codes = [testbed.run_command("cluster configure --rebuild-delay 86400", False).returncode for _ in range(2)]
    testbed.run_command("cluster down")
    subprocess.run("rm -f cluster/filler", shell=True)
    testbed.run_command("cluster up")
    return 0 in exit_codes and "86400" not in testbed.run_command("cluster configure").stdout


run_test(test_repetition)
