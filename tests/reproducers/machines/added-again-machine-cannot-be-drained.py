# Bug: OTHER-67
# Seconds: 3
# Cores: 0.5
"""A machine is added by its IP address, removed, and added again by its host name. `drain-machine` of the address that
`cluster machines` prints then says that it "has taken over the address from another machine". Once the name no longer
resolves on the operator's machine, no argument can drain or remove the running machine.

Expected: one of the two arguments drains it. With --control the first addition also uses the host name.
"""

import pathlib

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell


def test_drain(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(3)
    address = testbed.get_address(3)
    pathlib.Path("hosts").write_text(f"{testbed.ip_addresses[3]} mds3\n")
    run_shell("mount --bind hosts /etc/hosts")
    testbed.run_command(f"cluster add-machine {'mds3:7400' if IS_CONTROL else address}")
    testbed.run_command(f"cluster remove-machine {address}")
    testbed.run_command("cluster add-machine mds3:7400")
    pathlib.Path("hosts").write_text("")
    return all(testbed.run_command(f"cluster drain-machine {name}", False).returncode for name in [address, "mds3:7400"])


run_test(test_drain)
