# Bug: SECURITY-17
# Seconds: 5
# Cores: 0.5
"""SECURITY-15 by another input. An agent locks its directory itself, which has mode 0755, so a local user without any
token can hold that lock. `cluster up` then fails.

Expected: `cluster up` starts the cluster. With --control the user locks nothing.
"""

import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL


def test_lock(testbed):
    testbed.run_command("cluster up --shards 1 --capacity-gib 1")
    testbed.run_command("cluster down")
    if not IS_CONTROL:
        subprocess.Popen(["setpriv", "--reuid", "4321", "--regid", "4321", "--clear-groups", "flock", "--shared", "cluster", "sleep", "100"])
        time.sleep(0.5)
    command = testbed.start_command("cluster up --timeout 5")
    print(command.communicate(timeout=60)[0])
    return command.returncode != 0


run_test(test_lock)
