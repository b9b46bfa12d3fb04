# Bug: SECURITY-3
# Seconds: 5
# Cores: 1
"""`rotate-secrets --finish` from a directory that still has the old secrets revokes the new ones and keeps the old
ones.

With --control the directory that started the rotation finishes it.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL


def test_rotation(testbed):
    def is_accepted(directory):
        return testbed.run_command("fs ls / --timeout 5", cluster=directory, check=False).returncode == 0

    testbed.start_cluster(3, "--shards 1")
    shutil.copytree("cluster", "second-operator")
    testbed.run_command("cluster rotate-secrets")
    result = testbed.run_command(
        "cluster rotate-secrets --finish", cluster="cluster" if IS_CONTROL else "second-operator", check=IS_CONTROL
    )
    accepts_old, accepts_new = is_accepted("second-operator"), is_accepted("cluster")
    print(f"accepts_old={accepts_old}, accepts_new={accepts_new}")
    return int(not accepts_new or result.returncode == 0 and accepts_old)


run_test(test_rotation)
