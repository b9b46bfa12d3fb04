# Bug: WRONG-66
# Seconds: 10
# Cores: 0.5
"""WRONG-58 by another input. `cluster up --rebuild-delay` fails because only one agent can store the change. Its
repetition sees the value in the agents' memory, skips the check and succeeds. The setting is then lost.

Expected: a command that succeeds has stored the setting on a majority. With --control all agents can store it.
"""

import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_setting():
    cluster = Cluster()
    for index in (1, 2):
        run_shell(f"mkdir volume{index}; mount -t tmpfs -o size=50m tmpfs volume{index}")
    options = cluster.start_agents(3)
    for index in (1, 2):
        run_shell(f"mkdir cluster-agent{index}/deployments; mount --bind volume{index} cluster-agent{index}/deployments")
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {options}")
    shutil.copytree("cluster", "second")
    for index in () if IS_CONTROL else (1, 2):
        run_shell(f"cat /dev/zero > volume{index}/filler 2> /dev/null || true")
    exit_codes = [cluster.run_command("cluster up --rebuild-delay 86400", False).returncode for _ in range(2)]
    for index in range(3):
        cluster.kill_agent(index)
    run_shell("rm -f volume*/filler")
    for index in (1, 2):
        cluster.start_agent(index)
    return 0 in exit_codes and "86400" not in Cluster("second").run_command("cluster configure").stdout


run_reproducer(test_setting)
