# Bug: WRONG-73
# Seconds: 10
# Cores: 0.5
"""`configure --rebuild-delay 86400` fails, because only agent 0 can store it. The agents restart without agent 0, and
`configure --rebuild-delay 60` succeeds on the other two. Both changes have the same version, so the larger value wins
when agent 0 returns. `order_change` had let the first command proceed to its last version on a majority in memory.

Expected: the successful, later command prevails. With --control all agents can store the first change.
"""

import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_setting():
    cluster = Cluster()
    options = cluster.start_agents(3)
    for index in (1, 2):
        run_shell(f"mkdir cluster-agent{index}/deployments; mount -t tmpfs -o size=50m tmpfs cluster-agent{index}/deployments")
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {options}")
    shutil.copytree("cluster", "second")
    for index in () if IS_CONTROL else (1, 2):
        run_shell(f"cat /dev/zero > cluster-agent{index}/deployments/filler 2> /dev/null || true")
    cluster.run_command("cluster configure --rebuild-delay 86400", False)
    for index in range(3):
        cluster.kill_agent(index)
    run_shell("rm -f cluster-agent?/deployments/filler")
    for index in (1, 2):
        cluster.start_agent(index)
    second = Cluster("second")
    second.run_command("cluster configure --rebuild-delay 60")
    cluster.start_agent(0)
    # The command merges the states of all agents.
    return "86400" in second.run_command("cluster configure").stdout


run_reproducer(test_setting)
