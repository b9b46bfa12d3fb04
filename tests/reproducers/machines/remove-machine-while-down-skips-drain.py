# Bug: LOSS-37
# Seconds: 30
# Cores: 1
"""While the cluster is down, `remove-machine` from a second operator's directory reports "is removed" without a drain,
because that directory does not know of the machine's replicas. No command makes the machine a member again.

With one replica, the machine has the only copy of a shard, and `cluster up` fails for good.
With --control the second directory runs `cluster machines` before `cluster down`.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL

REPLICA_COUNT = 1


def test_removal(testbed):
    testbed.start_cluster(REPLICA_COUNT, f"--shards 1 --replicas {REPLICA_COUNT}")
    testbed.start_agent(REPLICA_COUNT)
    address = testbed.get_address(REPLICA_COUNT)
    testbed.run_command(f"cluster add-machine {address}")
    shutil.copytree("cluster", "second")
    testbed.run_command("cluster add-shards 1")
    testbed.run_command("fs mkdir /saved --shard 1")
    testbed.run_command("cluster machines", cluster="second" if IS_CONTROL else "cluster")
    testbed.run_command("cluster down")
    testbed.run_command(f"cluster remove-machine {address} --timeout 3", False, cluster="second")
    if testbed.run_command("cluster up --timeout 10", False, cluster="second").returncode:
        testbed.run_command(f"cluster add-machine {address}", False, cluster="second")
        testbed.run_command("cluster up --timeout 10", False, cluster="second")
        testbed.run_command("cluster status", False, cluster="second")
    return testbed.run_command("fs stat /saved --timeout 5", False, cluster="second").returncode


run_test(test_removal)
