# Bug: SECURITY-24
# Seconds: 25
# Cores: 0.5
"""SECURITY-23 by other inputs. A machine is rolled back to a snapshot from during a rotation, and its servers accept the
revoked token again. All other machines answer, but they are between the steps of the next rotation, so they classify
the snapshot's new secrets as `Old` and not as `Sole`.

Expected: the revoked token is rejected. With --control there is no second rotation.
"""

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell


def test_rollback(testbed):
    testbed.start_cluster(3, "--shards 1")
    machine = testbed.find_host("s0r2")
    testbed.copy_cluster_files("revoked", ["topology.toml", "client.token"])
    testbed.run_command("cluster rotate-secrets", is_quiet=True)
    testbed.kill_agent(machine)
    run_shell(f"cp -a --sparse=always agent{machine} snapshot")
    testbed.start_agent(machine)
    testbed.run_command("cluster up")
    testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.copy_cluster_files("revoked", ["tls.crt"])
    testbed.copy_cluster_files("second", ["tls.crt", "admin.token", "deployment.toml", "topology.toml"])
    assert testbed.run_command("fs mkdir /before --timeout 2", False, cluster="revoked").returncode
    if not IS_CONTROL:
        testbed.run_command("cluster rotate-secrets", is_quiet=True)

    testbed.kill_agent(machine)
    run_shell(f"rm -rf agent{machine} snapshot/deployments/*/starts; mv snapshot agent{machine}")
    testbed.start_agent(machine)
    testbed.run_command("cluster up --timeout 5", False)
    testbed.run_command("cluster transfer-leader --shard 0 --replica 2 --timeout 10", False, cluster="second")
    testbed.run_command("cluster status", False, cluster="second")
    # The other members reject the token, so the client must reach this one first.
    others = [address for other, address in testbed.ip_addresses.items() if other != machine]
    run_shell("; ".join(f"ip route add blackhole {address}" for address in others))
    return testbed.run_command("fs mkdir /revoked --timeout 10", False, cluster="revoked").returncode == 0


run_test(test_rollback)
