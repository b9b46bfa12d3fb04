# Bug: WRONG-38
# Seconds: 5
# Cores: 1
"""`cluster down` fails because the agents cannot remove `resume.toml`. After the repair of their filesystems, the
repeated command exits with 0 and removes nothing, so the cluster serves again when the agents restart.

With --control the filesystems stay writable.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell


def test_down(testbed):
    testbed.start_cluster(3, "--shards 1")
    if not IS_CONTROL:
        run_shell("for path in agent?; do mount --bind $path $path; mount -o remount,bind,ro $path; done")
        require(testbed.run_command("cluster down", False).returncode, "the first command succeeded")
        run_shell("for path in agent?; do mount -o remount,bind,rw $path; done")
    if testbed.run_command("cluster down", False).returncode:
        return False
    print("remaining:", glob.glob("agent*/resume.toml"))
    for machine in range(3):
        testbed.kill_agent(machine)
        testbed.start_agent(machine)
    return testbed.run_command("fs mkdir /after-down --timeout 5", False).returncode == 0


run_test(test_down)
