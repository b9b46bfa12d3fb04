# Bug: LOSS-57
# Seconds: 15
# Cores: 0.5
"""mds4 has taken over the IP address of the lost mds3, which is then removed. mds4 reboots and gets its former address
back. Before its agent starts, `remove-machine mds3:7400` is repeated, and removes mds4.

`check_unambiguous_selection` accepts a silent machine whose host name resolves elsewhere, although the argument is the
host name of another record.

Expected: mds4 stays until a command names it. With --control the command is not repeated.
"""

import pathlib

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, run_shell, wait_until


def test_removal(testbed):
    def write_hosts(mds4_address):
        pathlib.Path("hosts").write_text(f"{SUBNET}.4 mds3\n{mds4_address} mds4\n")

    def count_machines(address):
        return testbed.run_command("cluster machines", is_quiet=True).stdout.count(f"\n{address}")

    testbed.start_cluster(3, "--shards 1")
    write_hosts(f"{SUBNET}.5")
    run_shell("mount --bind hosts /etc/hosts")
    for machine in 3, 4:
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine mds{machine}:7400")
    for machine in 3, 4:
        testbed.kill_agent(machine)
    write_hosts(f"{SUBNET}.4")
    testbed.set_ip_address(3, f"{SUBNET}.200")
    testbed.set_ip_address(4, f"{SUBNET}.4")
    testbed.start_agent(4)
    assert wait_until(lambda: count_machines(f"{SUBNET}.4:") == 2, 60, 0.2), "mds4 has not announced its address"
    testbed.run_command("cluster remove-machine mds3:7400")
    testbed.kill_agent(4)
    write_hosts(f"{SUBNET}.5")
    testbed.set_ip_address(4, f"{SUBNET}.5")
    if not IS_CONTROL:
        testbed.run_command("cluster remove-machine mds3:7400", False)
    testbed.start_agent(4)
    is_member = wait_until(lambda: count_machines(f"{SUBNET}.5:"), 60, 0.2)
    testbed.run_command("cluster machines")
    return not is_member


run_test(test_removal)
