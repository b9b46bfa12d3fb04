# Bug: OTHER-52
# Race: replica 0 must still lead when the command starts, and the pause must come before its restart
# Seconds: 20
# Cores: 1
"""A drain removes the leader's member while `rolling-restart` runs. The command still tries to restart that member.

Expected: the command succeeds, and has restarted the other members. With --control the drain comes first.
"""

import os
import signal

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def test_restart():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}")
    cluster.start_agent(3)
    cluster.run_command("cluster add-machine 127.0.0.4:7400")
    cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
    pids = [cluster.get_replica(0, index)["pid"] for index in range(3)]
    require(all(pids), "an agent did not answer")
    drain = "cluster drain-machine 127.0.0.1:7400"
    if IS_CONTROL:
        cluster.run_command(drain)
    command = cluster.start_command("cluster rolling-restart --timeout 60")
    if not IS_CONTROL:
        wait_until(lambda: not os.path.exists(f"/proc/{pids[1]}"), 30, 0.001)
        command.send_signal(signal.SIGSTOP)
        require(os.path.exists(f"/proc/{pids[0]}"), "the command has already restarted the leader")
        cluster.run_command(drain)
        command.send_signal(signal.SIGCONT)
    print(command.communicate()[0], end="")
    return command.returncode or any(cluster.get_replica(0, index)["pid"] == pids[index] for index in (1, 2))


run_reproducer(test_restart)
