# Bug: LOSS-61
# Seconds: 10
# Cores: 0.5
"""The cluster knows machine 3 as mds3. That name is then pointed at machine 4, which was added by its IP address.
`remove-machine mds3:7400` removes machine 4, and its repetition drained and removed the running machine 3.

With --named, machine 4 is added as mds3 too, and the name does not resolve during the repetition.
Expected: the command and its repetition remove at most one machine. With --control the command is not repeated.
"""

import pathlib
import sys

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

IS_NAMED = "--named" in sys.argv


def test_removal(testbed):
    hosts = pathlib.Path("hosts")
    testbed.start_cluster(3, "--shards 2")
    for machine in 3, 4:
        testbed.start_agent(machine)
    hosts.write_text(f"{testbed.ip_addresses[3]} mds3\n")
    run_shell("mount --bind hosts /etc/hosts")
    testbed.run_command("cluster add-machine mds3:7400")
    testbed.run_command("cluster rebalance")
    hosts.write_text(f"{testbed.ip_addresses[4]} mds3\n")
    testbed.run_command(f"cluster add-machine {'mds3:7400' if IS_NAMED else testbed.get_address(4)}")
    testbed.run_command("cluster machines")
    testbed.run_command("cluster remove-machine mds3:7400", False)
    if IS_NAMED:
        hosts.write_text("")
    if not IS_CONTROL:
        testbed.run_command("cluster remove-machine mds3:7400", False)
    listing = testbed.run_command("cluster machines").stdout
    return not any(f"\n{testbed.get_address(machine)}" in listing for machine in (3, 4))


run_test(test_removal)
