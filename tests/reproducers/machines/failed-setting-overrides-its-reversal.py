# Bug: WRONG-75
# Seconds: 10
# Cores: 0.5
"""`configure --rebuild-delay 86400` fails, because only agent 0 can store it. The agents restart without agent 0, and
`configure --rebuild-delay 300`, the previous value, succeeds on the other two. `change_settings` raises no version for an
unchanged value, so the failed change prevails when agent 0 returns.

Expected: the successful, later command prevails. With --control it sets 301.
"""

import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, run_shell


def test_setting():
    cluster = Cluster()
    options = cluster.start_agents(3)
    for index in 1, 2:
        run_shell(f"mkdir cluster-agent{index}/deployments; mount -t tmpfs -o size=50m tmpfs cluster-agent{index}/deployments")
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {options}")
    shutil.copytree("cluster", "second")
    for index in 1, 2:
        run_shell(f"cat /dev/zero > cluster-agent{index}/deployments/filler 2> /dev/null || true")
    require(cluster.run_command("cluster configure --rebuild-delay 86400", False).returncode, "the change was stored")
    for index in range(3):
        cluster.kill_agent(index)
    run_shell("rm -f cluster-agent?/deployments/filler")
    for index in 1, 2:
        cluster.start_agent(index)
    second = Cluster("second")
    second.run_command(f"cluster configure --rebuild-delay {301 if IS_CONTROL else 300}")
    cluster.start_agent(0)
    return "86400" in second.run_command("cluster configure").stdout


run_reproducer(test_setting)
