# Bug: LOSS-63
# Seconds: 15
# Cores: 0.5
"""mds4 was once removed and added again. It takes over the IP address of the lost mds3, and `remove-machine ADDRESS` removes
mds3. The command is repeated while the name mds4 does not resolve, and removed the running mds4.

Expected: the repetition is refused (O23). With --control mds4 was never removed before.
"""

import pathlib

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_removal(testbed):
    hosts, address = pathlib.Path("hosts"), f"{SUBNET}.4:7400"

    def count_machines():
        return testbed.run_command("cluster machines", is_quiet=True).stdout.count(f"\n{address}")

    testbed.start_cluster(3, "--shards 1")
    hosts.write_text(f"{SUBNET}.4 mds3\n{SUBNET}.5 mds4\n")
    run_shell("mount --bind hosts /etc/hosts")
    for machine in 3, 4:
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine mds{machine}:7400")
    if not IS_CONTROL:
        testbed.run_command("cluster remove-machine mds4:7400")
        testbed.run_command("cluster add-machine mds4:7400")
    for machine in 3, 4:
        testbed.kill_agent(machine)
    hosts.write_text(f"{SUBNET}.4 mds3\n{SUBNET}.4 mds4\n")
    testbed.set_ip_address(3, f"{SUBNET}.200")
    testbed.set_ip_address(4, f"{SUBNET}.4")
    testbed.start_agent(4)
    require(wait_until(lambda: count_machines() == 2, 60, 0.2), "mds4 has not announced its address")
    testbed.run_command(f"cluster remove-machine {address}")
    require(count_machines() == 1, "the first command did not remove exactly one machine")
    hosts.write_text("")
    testbed.run_command(f"cluster remove-machine {address}", False)
    testbed.run_command("cluster machines")
    return count_machines() == 0


run_test(test_removal)
