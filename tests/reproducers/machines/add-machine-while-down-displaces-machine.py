# Bug: WRONG-42
# Seconds: 30
# Cores: 1
"""While the cluster is down, `add-machine` from a second operator's directory reuses the index of a machine that was
added since that directory's last command. At `cluster up` the empty machine takes over that machine's replicas.
With two such commands, two of a shard's three members get blank disks, and their real machines leave the list.

Expected: the commands are refused, or add machines. With --control the second directory runs `cluster status` before `cluster down`.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL

REPLICA_COUNT, NEW_COUNT = 3, 2


def test_addition(testbed):
    testbed.start_cluster(REPLICA_COUNT, f"--shards 1 --replicas {REPLICA_COUNT}")
    shutil.copytree("cluster", "second")
    for machine in range(NEW_COUNT):
        testbed.start_agent(REPLICA_COUNT + machine)
        testbed.run_command(f"cluster add-machine {testbed.get_address(REPLICA_COUNT + machine)}")
        testbed.run_command(f"cluster drain-machine {testbed.get_address(machine)}")
    testbed.run_command("fs mkdir /saved")
    testbed.run_command("cluster machines", cluster="second" if IS_CONTROL else "cluster")
    testbed.run_command("cluster down")
    member_machines = list(testbed.agents)
    for machine in range(REPLICA_COUNT + NEW_COUNT, REPLICA_COUNT + 2 * NEW_COUNT):
        testbed.start_agent(machine)
        result = testbed.run_command(f"cluster add-machine {testbed.get_address(machine)}", False, cluster="second")
        if result.returncode == 0:
            member_machines.append(machine)
    testbed.run_command("cluster up --timeout 10", False)
    testbed.run_command("cluster down", False)
    print("servers after `cluster down`:", {machine: len(testbed.list_server_pids(machine)) for machine in testbed.agents})
    testbed.run_command("cluster up --timeout 10", False)
    testbed.run_command("cluster status", False)
    output = testbed.run_command("cluster machines", False).stdout
    is_readable = testbed.run_command("fs stat /saved --timeout 5", False).returncode == 0
    return not is_readable or not all(testbed.get_address(machine) in output for machine in member_machines)


run_test(test_addition)
