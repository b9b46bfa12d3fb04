# Bug: WRONG-19
# Seconds: 60
# Cores: 0.5
"""Two `cluster add-machine` commands on both sides of a partition succeed, and the cluster keeps only one machine.

Each operator has a directory of their own. Expected: every machine whose addition succeeded is listed, and the
addition that reaches a majority succeeds.
With --control there is no partition.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell, wait_until

# The operator's directory, the new machine, and the machines that the operator cannot reach.
ADDITIONS = [("second-operator", 3, (0, 4)), ("cluster", 4, (1, 2, 3))]


def test_partition(testbed):
    testbed.start_cluster(3, "--shards 1")
    shutil.copytree("cluster", "second-operator")
    for machine in (3, 4):
        testbed.start_agent(machine)

    def disconnect_only(machines):
        if not IS_CONTROL:
            for machine in sorted(range(5), key=lambda machine: machine not in machines):
                run_shell(f"ip link set port{machine} {'down' if machine in machines else 'up'}")

    added_addresses = []
    for directory, machine, unreachable_machines in ADDITIONS:
        disconnect_only(unreachable_machines)
        address = testbed.get_address(machine)
        if testbed.run_command(f"cluster add-machine {address}", check=False, cluster=directory).returncode == 0:
            added_addresses.append(address)
    disconnect_only(())

    def list_missing_addresses():
        listing = testbed.run_command("cluster machines", is_quiet=True).stdout
        return [address for address in added_addresses if address not in listing]

    wait_until(lambda: not list_missing_addresses(), 15, 1)
    missing_addresses = list_missing_addresses()
    print(f"added, but not listed: {missing_addresses}")
    return bool(missing_addresses) or testbed.get_address(3) not in added_addresses


run_test(test_partition)
