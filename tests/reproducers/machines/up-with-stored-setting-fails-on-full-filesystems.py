# Bug: OTHER-63
# Seconds: 5
# Cores: 0.5
"""Every agent has `--rebuild-delay 60` in its file. Two of three filesystems fill, and
the operator drains one of those machines. The usual `cluster up --rebuild-delay 60` then exits with 4 and says that
the settings did not change, because `commit_change` reports the unstored drain as an unstored setting.

Expected: the start succeeds on full filesystems. With --control the option is omitted.
"""

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_start():
    cluster = Cluster()
    options = cluster.start_agents(3)
    for index in (1, 2):
        run_shell(f"mkdir cluster-agent{index}/deployments; mount -t tmpfs -o size=50m tmpfs cluster-agent{index}/deployments")
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 --rebuild-delay 60 {options}")
    for index in (1, 2):
        run_shell(f"cat /dev/zero > cluster-agent{index}/deployments/filler 2> /dev/null || true")
    cluster.run_command("cluster drain-machine 127.0.0.3:7400", False)
    cluster.run_command("cluster down")
    return cluster.run_command("cluster up" + ("" if IS_CONTROL else " --rebuild-delay 60"), False).returncode


run_reproducer(test_start)
