# Bug: OTHER-65
# Seconds: 10
# Cores: 0.5
"""OTHER-52 by another input. `restart_agents` lists the machines once. If `remove-machine` ends meanwhile, `upgrade` stops
at that machine with "the cluster is not running", and leaves the later machines on the old executable.

Expected: the command skips the removed machine. With --control the removal ends first.
"""

import signal

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def test_upgrade():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 2 --capacity-gib 1 {cluster.start_agents(5)}")
    if IS_CONTROL:
        cluster.run_command("cluster remove-machine 127.0.0.4:7400")
    command = cluster.start_command("cluster upgrade")
    require("restarting" in command.stdout.readline(), "the upgrade has not started")
    # This stands for the duration of an upgrade of many machines.
    command.send_signal(signal.SIGSTOP)
    cluster.run_command("cluster remove-machine 127.0.0.4:7400")
    command.send_signal(signal.SIGCONT)
    print(command.communicate()[0], end="")
    return command.returncode


run_reproducer(test_upgrade)
