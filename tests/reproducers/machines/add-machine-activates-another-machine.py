# Bug: WRONG-74
# Seconds: 20
# Cores: 0.5
"""mds4 has taken over the IP address of the lost mds3, which has a replica. Both are draining. `add-machine mds4:7400`
exits with 0, but ends the drain of mds3, and mds4 stays draining: `add_machine` selects the first record with the address.

Expected: mds4 is active, and mds3 is draining. With --control mds4 keeps its address.
"""

import pathlib

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_return(testbed):
    def write_hosts(mds4_address):
        pathlib.Path("hosts").write_text(f"{SUBNET}.4 mds3\n{mds4_address} mds4\n")

    def list_rows():
        return [line.split() for line in testbed.run_command("cluster machines", is_quiet=True).stdout.splitlines()[1:]]

    testbed.start_cluster(3, "--shards 2 --replicas 1")
    write_hosts(f"{SUBNET}.5")
    run_shell("mount --bind hosts /etc/hosts")
    for machine in 3, 4:
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine mds{machine}:7400")
    testbed.run_command("cluster add-shards 3")
    require(len(list_rows()[3]) > 5, "mds3 has no replica")
    testbed.run_command("cluster drain-machine mds4:7400")
    for machine in 3, 4:
        testbed.kill_agent(machine)
    testbed.set_ip_address(3, f"{SUBNET}.200")
    if not IS_CONTROL:
        write_hosts(f"{SUBNET}.4")
        testbed.set_ip_address(4, f"{SUBNET}.4")
    testbed.start_agent(4)
    assert wait_until(lambda: list_rows()[4][3] == "up", 60, 0.2), "mds4 has not announced its address"
    testbed.run_command("cluster drain-machine mds3:7400 --timeout 1", False)
    testbed.run_command("cluster machines")
    testbed.run_command("cluster add-machine mds4:7400")
    testbed.run_command("cluster machines")
    return [row[2] for row in list_rows()[3:]] != ["draining", "active"]


run_test(test_return)
