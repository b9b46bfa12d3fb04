# Bug: SECURITY-10
# Seconds: 15
# Cores: 1
"""A machine that was removed between the two steps of a rotation keeps its `rotation.toml`. `add-machine` accepts it
after `--finish`, and its agent and servers then accept the revoked secrets.

The shard has one replica, because the unchanged client stops at the first server that rejects its certificate.
With --control the machine is lost and removed after `--finish`.
"""

import os

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until


def test_addition(testbed):
    def is_revoked_token_accepted():
        testbed.copy_cluster_files("revoked", ["topology.toml"])
        result = testbed.run_command("fs mkdir /written-with-revoked-token --timeout 5", False, cluster="revoked")
        return result.returncode == 0

    testbed.start_cluster(2, "--shards 1 --replicas 1")
    testbed.copy_cluster_files("revoked", ["client.token", "tls.crt"])
    host = testbed.find_host("s0r0")
    machine = 1 - host
    address = testbed.get_address(machine)
    testbed.run_command("cluster rotate-secrets", is_quiet=True)
    if IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish", is_quiet=True)
    testbed.kill_agent(machine)
    # `--finish` needs every machine.
    testbed.run_command(f"cluster remove-machine {address}")
    if not IS_CONTROL:
        testbed.run_command("cluster rotate-secrets --finish")
    assert not is_revoked_token_accepted(), "the old secrets work before the machine returns"

    testbed.start_agent(machine)
    assert wait_until(lambda: not os.path.exists(f"agent{machine}/resume.toml"), 30), "the agent is not idle"
    if testbed.run_command(f"cluster add-machine {address}", check=False).returncode:
        assert not IS_CONTROL, "add-machine failed"
        testbed.kill_agent(host)
        result = testbed.run_command(f"cluster change-address {testbed.get_address(host)} {address}", check=False)
        return result.returncode == 0 or "unfinished rotation" not in result.stdout + (result.stderr or "")
    testbed.run_command(f"cluster drain-machine {testbed.get_address(host)}")
    is_accepted = is_revoked_token_accepted()
    testbed.run_command("fs ls /")
    if is_accepted:
        print("the revoked secrets are accepted")
    return is_accepted


run_test(test_addition)
