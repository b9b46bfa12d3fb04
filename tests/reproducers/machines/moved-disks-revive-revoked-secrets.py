# Bug: SECURITY-18
# Seconds: 25
# Cores: 1
"""SECURITY-16 by another input. A machine that was removed during a rotation takes the address and the drive
(`deployments/`) of a failed one. It has that machine's disks, so `cluster up` takes its rotation for the cluster's,
and the revoked token writes again.

Expected: the revoked token is rejected. With --control the machine is removed after `--finish`.
"""

import os

from machines_support import SUBNET, run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_replacement(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0")
    stale = next(machine for machine in range(4) if not testbed.list_disks(machine))
    lost = testbed.find_host("s0r2")
    testbed.copy_cluster_files("revoked", ["topology.toml", "client.token", "tls.crt"])
    testbed.run_command("cluster rotate-secrets", is_quiet=True)
    if IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.kill_agent(stale)
    testbed.run_command(f"cluster remove-machine {testbed.get_address(stale)}")
    if not IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.start_agent(stale)
    require(wait_until(lambda: not os.path.exists(f"agent{stale}/resume.toml"), 30), "the agent is not idle")
    testbed.copy_cluster_files("revoked", ["tls.crt"])
    assert testbed.run_command("fs mkdir /before --timeout 5", False, cluster="revoked").returncode

    testbed.kill_agent(lost)
    run_shell(f"rm -r agent{stale}/deployments; mv agent{lost}/deployments agent{stale}")
    ip_address = testbed.ip_addresses[lost]
    testbed.set_ip_address(lost, f"{SUBNET}.100")
    testbed.set_ip_address(stale, ip_address)
    testbed.run_command("cluster up")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 2 --timeout 10", False)
    testbed.copy_cluster_files("revoked", ["topology.toml"])
    # The other members reject the token, so the client must reach this one first.
    run_shell("; ".join(f"ip route add blackhole {address}" for address in testbed.ip_addresses.values() if address != ip_address))
    return testbed.run_command("fs mkdir /revoked --timeout 10", False, cluster="revoked").returncode == 0


run_test(test_replacement)
