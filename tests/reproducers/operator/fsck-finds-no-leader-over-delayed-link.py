# Bug: OTHER-94
# Seconds: 15
# Cores: 0.5
"""The operator's machine has a round trip of 180 ms to a healthy cluster. `cluster status` shows the leader, but fsck gives each
replica 500 ms for the TCP, TLS and token handshakes and the reply, on a new connection in each attempt. It exits with 3 whatever
`--timeout` is, and says that the shard has no serving leader.

Expected: `clean`. With --control, the round trip is 20 ms.
"""

import pathlib
import shutil
import subprocess

from delay_support import OPERATOR_NODE, SUBNET, Router
from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer


def test_fsck():
    router, cluster = Router([0]), Cluster()
    cluster.run_command("cluster create-secrets --cluster secrets")
    shutil.copytree("secrets", "agent")
    command = [*router.build_prefix(0), BINARY, "agent", "--directory", "agent", "--listen", "0.0.0.0:7400"]
    agent = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert agent.stdout.readline()
    pathlib.Path("inventory.toml").write_text(f'secrets = "secrets"\n[[agents]]\naddress = "{SUBNET}.1:7400"\n')
    cluster.run_command("cluster up --inventory inventory.toml --shards 1 --replicas 1 --capacity-gib 1")
    router.delays_s[OPERATOR_NODE] = 0.01 if IS_CONTROL else 0.09
    assert cluster.get_shards()[0]["leader"] == 0
    return cluster.run_command("fsck --timeout 5", check=False).returncode


run_reproducer(test_fsck)
