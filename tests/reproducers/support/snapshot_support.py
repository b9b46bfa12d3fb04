"""A machine that is rolled back to a snapshot from during a rotation. With --control it is from after `--finish`."""

import time

from reproducer import IS_CONTROL, require, run_shell, wait_until


def roll_back_machine(testbed):
    """Returns the machine, whose agent is stopped. The directory `revoked` has the old client and monitor tokens."""
    testbed.start_cluster(3, "--shards 1")
    machine = testbed.find_host("s0r2")
    testbed.copy_cluster_files("revoked", ["topology.toml", "deployment.toml", "client.token", "monitor.token"])
    testbed.run_command("cluster rotate-secrets", is_quiet=True)
    if IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.kill_agent(machine)
    run_shell(f"cp -a --sparse=always agent{machine} snapshot")
    testbed.start_agent(machine)
    testbed.run_command("cluster up")
    if not IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.copy_cluster_files("revoked", ["tls.crt"])
    assert testbed.run_command("fs mkdir /before --timeout 2", False, cluster="revoked").returncode

    testbed.kill_agent(machine)
    run_shell(f"rm -rf agent{machine} snapshot/deployments/*/starts; mv snapshot agent{machine}")
    return machine


def test_rollback(testbed, starts_alone):
    """Returns whether the revoked token writes. With `starts_alone`, the machine reaches no other at its start."""
    machine = roll_back_machine(testbed)
    run_shell(f"ip link set port{machine} {'down' if starts_alone else 'up'}")
    start_time = time.monotonic()
    testbed.start_agent(machine)
    require(starts_alone or time.monotonic() - start_time < 2, "the other agents may not have answered in time")
    first_pids = set(wait_until(lambda: testbed.list_server_pids(machine), 60))
    run_shell(f"ip link set port{machine} up; ip -n machines-{machine} neighbor flush all")
    if starts_alone and not IS_CONTROL:
        wait_until(lambda: set(testbed.list_server_pids(machine)) - first_pids, 60)
    testbed.run_command("cluster up")
    testbed.run_command("cluster transfer-leader --shard 0 --replica 2")
    # The other members reject the token, so the client must reach this one first.
    others = [address for other, address in testbed.ip_addresses.items() if other != machine]
    run_shell("; ".join(f"ip route add blackhole {address}" for address in others))
    is_accepted = testbed.run_command("fs mkdir /revoked --timeout 10", False, cluster="revoked").returncode == 0
    print(f"the revoked token is {'accepted' if is_accepted else 'rejected'}")
    return is_accepted
