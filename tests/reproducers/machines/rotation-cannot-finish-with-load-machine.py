# Bug: SECURITY-2
# Seconds: 5
# Cores: 1
"""A rotation skips an agent with `roles = ["load"]` that shares the cluster's secrets, and can then never finish.

With --control the fourth agent has the default roles.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL


def test_rotation(testbed):
    testbed.start_cluster(4, "--shards 1", {} if IS_CONTROL else {3: 'roles = ["load"]'})
    shutil.copytree("cluster", "old-secrets")
    if testbed.run_command("cluster rotate-secrets", check=False).returncode:
        is_unchanged = open("cluster/admin.token").read() == open("old-secrets/admin.token").read()
        return 0 if is_unchanged else 1
    testbed.copy_cluster_files(
        "secrets", ["admin.token", "peer.token", "client.token", "monitor.token", "tls.crt", "tls.key"]
    )
    is_finished = testbed.run_command("cluster rotate-secrets --finish", check=False).returncode == 0
    if not is_finished:
        testbed.run_command("cluster rotate-secrets", check=False)
        is_finished = testbed.run_command("cluster rotate-secrets --finish", check=False).returncode == 0
    result = testbed.run_command("fs mkdir /with-old-token --timeout 3", check=False, cluster="old-secrets")
    testbed.run_command("cluster machines")
    testbed.run_command("cluster down", check=False)
    print(f"is_finished={is_finished}, old client token accepted={result.returncode == 0}")
    return int(not is_finished or result.returncode == 0)


run_test(test_rotation)
