# Bug: SECURITY-21
# Seconds: 15
# Cores: 1
"""A machine was removed between the steps of a rotation. A restore on it alone, with the current secrets, accepts the
revoked token.

Expected: the restore is refused, and succeeds after the remedy that it names. With --control the machine is removed
after `--finish`.
"""

import os
import pathlib

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell


def test_restore(testbed):
    testbed.start_cluster(2, "--shards 1 --replicas 1")
    testbed.copy_cluster_files("revoked", ["client.token", "tls.crt"])
    removed = 1 - testbed.find_host("s0r0")
    commands = [f"remove-machine {testbed.get_address(removed)}", "rotate-secrets --finish"]
    for command in ["rotate-secrets", *(reversed(commands) if IS_CONTROL else commands), "backup backup", "down"]:
        testbed.run_command(f"cluster {command}", is_quiet=True)
    os.rename("cluster", "original")
    inventory = f'secrets = "original"\n[[agents]]\naddress = "{testbed.get_address(removed)}"\n'
    pathlib.Path("inventory.toml").write_text(inventory)
    restore = "cluster restore backup --inventory inventory.toml"
    if (result := testbed.run_command(restore, False)).returncode:
        assert "unfinished rotation" in result.stdout
        testbed.kill_agent(removed)
        run_shell(f"rm agent{removed}/rotation.toml; cp original/*.token original/tls.* agent{removed}")
        testbed.start_agent(removed)
        testbed.run_command(restore)
    testbed.copy_cluster_files("revoked", ["topology.toml"])
    return testbed.run_command("fs mkdir /with-revoked-token --timeout 5", False, cluster="revoked").returncode == 0


run_test(test_restore)
