# Bug: SECURITY-17
# Expected failure: another process holds a lock on
# Seconds: 20
# Cores: 0.5
"""A user who opened the cluster directory while it had mode 755 can lock it later, so that `cluster up` fails.

Expected: `cluster up` starts the cluster. With --control the user locks nothing.
"""

import os
import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL

USER_SCRIPT = "exec 3< cluster && echo opened && read line && flock --shared 3 && echo locked && read line"


def test_lock(testbed):
    os.mkdir("cluster")
    os.chmod("cluster", 0o755)
    command = ["setpriv", "--reuid=4321", "--regid=4321", "--clear-groups", "sh", "-c", USER_SCRIPT]
    user = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert user.stdout.readline() == "opened\n"
    testbed.run_command("cluster up --shards 1 --capacity-gib 1")
    testbed.run_command("cluster down")
    if not IS_CONTROL:
        print(file=user.stdin, flush=True)
        assert user.stdout.readline() == "locked\n"
    return testbed.run_command("cluster up", False).returncode != 0


run_test(test_lock)
