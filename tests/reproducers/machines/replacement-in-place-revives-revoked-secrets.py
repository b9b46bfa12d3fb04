# Bug: SECURITY-16
# Seconds: 15
# Cores: 1
"""A machine that was removed between the steps of a rotation later replaces another one at that one's IP address.
`add-machine` accepts it, and its servers accept the revoked token.

With --control the machine is removed after `--finish`.
"""

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL


def test_replacement(testbed):
    testbed.start_cluster(3, "--shards 1 --replicas 1")
    testbed.copy_cluster_files("revoked", ["client.token", "tls.crt"])
    host = testbed.find_host("s0r0")
    removed, replaced = (machine for machine in range(3) if machine != host)
    commands = [f"remove-machine {testbed.get_address(removed)}", "rotate-secrets --finish"]
    for command in ["rotate-secrets", *(reversed(commands) if IS_CONTROL else commands)]:
        testbed.run_command(f"cluster {command}", is_quiet=True)
    address, ip_address = testbed.get_address(replaced), testbed.ip_addresses[replaced]
    testbed.kill_agent(replaced)
    testbed.set_ip_address(replaced, f"{SUBNET}.200")
    testbed.kill_agent(removed)
    testbed.set_ip_address(removed, ip_address)
    testbed.start_agent(removed)
    result = testbed.run_command(f"cluster add-machine {address}", False)
    if "unfinished rotation" in result.stdout:
        return False
    testbed.run_command(f"cluster drain-machine {testbed.get_address(host)}")
    testbed.copy_cluster_files("revoked", ["topology.toml"])
    return testbed.run_command("fs mkdir /with-revoked-token --timeout 5", False, cluster="revoked").returncode == 0


run_test(test_replacement)
