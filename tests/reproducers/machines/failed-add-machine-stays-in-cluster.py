# Bug: OTHER-22
# Seconds: 10
# Cores: 1
"""`add-machine` commits the machine before its agent has opened the deployment. If that fails, here on a full
filesystem, the command fails but the machine stays active, and `add-shards`, `rotate-secrets` and `upgrade` fail.

With --control the filesystem has space, and the command must succeed.
"""

import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL


def test_addition(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.mount_tmpfs("agent3", "200m" if IS_CONTROL else "1m")
    testbed.start_agent(3)
    if not IS_CONTROL:
        subprocess.run("cat /dev/zero > agent3/filler", shell=True, stderr=subprocess.DEVNULL)
    is_added = testbed.run_command(f"cluster add-machine {testbed.get_address(3)}", check=False).returncode == 0
    assert is_added == IS_CONTROL, f"add-machine succeeded: {is_added}"
    is_listed = testbed.get_address(3) in testbed.run_command("cluster machines").stdout
    for command in "add-shards 1", "rotate-secrets":
        testbed.run_command(f"cluster {command} --timeout 10", check=False)
    if is_listed != is_added:
        print("the failed command added a machine")
    return is_listed != is_added


run_test(test_addition)
