# Bug: OTHER-57
# Race: the new member must be in the map before its agent has opened it
# Seconds: 20
# Cores: 1
"""OTHER-52 by another input. A drain places a new member while `rolling-restart` runs. The command restarts that member
before its agent, whose flushes are slow, has opened it, and exits with 2: "this agent has no replica".

Expected: the command succeeds. With --control it continues only after the drain.
"""

import os
import signal
import subprocess
import time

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
    subprocess.Popen(
        f"strace -f -b execve -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=300000 -p {cluster.agents[3].pid}".split()
    )
    time.sleep(1)
    command = cluster.start_command("cluster rolling-restart --timeout 60")
    wait_until(lambda: not os.path.exists(f"/proc/{pids[2]}"), 30, 0.001)
    # The command waits for the restarted member, and then lists the members again.
    command.send_signal(signal.SIGSTOP)
    require(os.path.exists(f"/proc/{pids[0]}"), "the command has already restarted the leader")
    drain = cluster.start_command("cluster drain-machine 127.0.0.1:7400")
    require(wait_until(lambda: len(cluster.get_shards()[0]["replicas"]) == 4, 30), "no member was placed")
    if IS_CONTROL:
        drain.wait()
    command.send_signal(signal.SIGCONT)
    print(command.communicate()[0], end="")
    return command.returncode


run_reproducer(test_restart)
