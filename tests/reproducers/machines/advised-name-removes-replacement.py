# Bug: LOSS-62
# Seconds: 10
# Cores: 0.5
"""mds3 has the IP address of a machine that was removed earlier. It is lost, and a replacement is added under the same host
name at a new address. `remove-machine` refused the lost machine's address, and advised `mds3:7400`. That argument removed
the running replacement.

Expected: the address, or the advised argument, removes only the lost machine. With --control no earlier machine had the address.
"""

import pathlib
import re

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell


def test_removal(testbed):
    hosts = pathlib.Path("hosts")
    testbed.start_cluster(3, "--shards 2")
    for machine in 3, 4:
        testbed.start_agent(machine)
    lost, replacement = testbed.get_address(3), testbed.get_address(4)
    hosts.write_text(f"{testbed.ip_addresses[3]} mds3\n")
    run_shell("mount --bind hosts /etc/hosts")
    if not IS_CONTROL:
        testbed.run_command(f"cluster add-machine {lost}")
        testbed.run_command(f"cluster remove-machine {lost}")
    testbed.run_command("cluster add-machine mds3:7400")
    testbed.run_command("cluster rebalance")
    testbed.kill_agent(3)
    hosts.write_text(f"{testbed.ip_addresses[4]} mds3\n")
    testbed.run_command("cluster add-machine mds3:7400")
    result = testbed.run_command(f"cluster remove-machine {lost}", False)
    if advice := re.search(r"pass (\S+)", result.stdout):
        for argument in advice[1], advice[1], lost:
            testbed.run_command(f"cluster remove-machine {argument}", False)
    listing = testbed.run_command("cluster machines").stdout
    return f"\n{lost}" in listing or f"\n{replacement}" not in listing


run_test(test_removal)
