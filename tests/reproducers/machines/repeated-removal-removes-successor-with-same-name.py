# Bug: LOSS-64
# Seconds: 15
# Cores: 0.5
"""mds3 is lost, and its replacement is added under the same host name at a new IP address. The replacement then takes over the
lost machine's address. `remove-machine ADDRESS` removes the lost machine, and its repetition removes the running replacement.

Expected: the repetition changes nothing (O23), and the id of the replacement removes it.
With --control the replacement has another host name.
"""

import pathlib

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_removal(testbed):
    hosts, address, name = pathlib.Path("hosts"), f"{SUBNET}.4:7400", "mds4" if IS_CONTROL else "mds3"

    def count_machines():
        return testbed.run_command("cluster machines", is_quiet=True).stdout.count(f"\n{address}")

    testbed.start_cluster(3, "--shards 1")
    hosts.write_text(f"{SUBNET}.4 mds3\n")
    run_shell("mount --bind hosts /etc/hosts")
    for machine in 3, 4:
        testbed.start_agent(machine)
    testbed.run_command("cluster add-machine mds3:7400")
    testbed.kill_agent(3)
    hosts.write_text(f"{SUBNET}.5 {name}\n")
    testbed.run_command(f"cluster add-machine {name}:7400")
    testbed.kill_agent(4)
    hosts.write_text(f"{SUBNET}.4 {name}\n")
    testbed.set_ip_address(3, f"{SUBNET}.200")
    testbed.set_ip_address(4, f"{SUBNET}.4")
    testbed.start_agent(4)
    require(wait_until(lambda: count_machines() == 2, 60, 0.2), "the replacement has not announced its address")
    testbed.run_command(f"cluster remove-machine {address}")
    require(count_machines() == 1, "the first command did not remove exactly one machine")
    testbed.run_command("cluster machines")
    testbed.run_command(f"cluster remove-machine {address}", False)
    testbed.run_command("cluster machines")
    is_removed = count_machines() == 0
    print("the repetition", "removed" if is_removed else "kept", "the replacement")
    if not is_removed:
        machine_id = testbed.get_status()["machines"][-1]["id"]
        for _ in range(2):
            testbed.run_command(f"cluster remove-machine {machine_id}")
        assert len(testbed.get_status()["machines"]) == 3 and count_machines() == 0
    return is_removed


run_test(test_removal)
