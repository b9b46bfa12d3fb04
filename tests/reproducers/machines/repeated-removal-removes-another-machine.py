# Bug: LOSS-52
# Seconds: 15
# Cores: 0.5
"""mds3 is lost, and mds4 restarts with its IP address. `remove-machine` of that address, or of the name mds3, is repeated
after its success, and removes mds4.

Expected: mds4 stays until a command names it. With --control the command is not repeated.
"""

import pathlib

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, run_shell, wait_until


def test_removal(testbed):
    def write_hosts():
        pathlib.Path("hosts").write_text("".join(f"{ip} mds{index}\n" for index, ip in ip_addresses.items()))

    def count_machines():
        """Counts those at `address` that are not removed."""
        lines = testbed.run_command("cluster machines", is_quiet=True).stdout.splitlines()
        return sum(address in line and "removed" not in line for line in lines)

    testbed.start_cluster(3, "--shards 1")
    for machine in 3, 4:
        testbed.start_agent(machine)
    ip_addresses, address = dict(testbed.ip_addresses), testbed.get_address(3)
    write_hosts()
    run_shell("mount --bind hosts /etc/hosts")
    for machine in 3, 4:
        testbed.run_command(f"cluster add-machine mds{machine}:7400")
    for machine in 3, 4:
        testbed.kill_agent(machine)
    ip_addresses[4] = ip_addresses[3]
    write_hosts()
    testbed.set_ip_address(3, f"{SUBNET}.200")
    testbed.set_ip_address(4, ip_addresses[4])
    testbed.start_agent(4)
    assert wait_until(lambda: count_machines() == 2, 60, 0.2), "mds4 has not announced its address"
    testbed.run_command(f"cluster remove-machine {address}")
    assert count_machines() == 1
    machine_id = testbed.get_status()["machines"][-1]["id"]
    for name in [] if IS_CONTROL else [address, "mds3:7400"]:
        result = testbed.run_command(f"cluster remove-machine {name}", False)
        if count_machines() == 0:
            return True
        # The name still means only the removed machine.
        assert name != address or result.returncode and f"pass {machine_id}" in result.stdout
    testbed.run_command("cluster remove-machine mds4:7400")
    assert count_machines() == 0


run_test(test_removal)
