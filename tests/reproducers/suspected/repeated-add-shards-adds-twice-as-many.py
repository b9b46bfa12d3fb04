# Bug: WRONG-113
# Race: the command must be killed between the opening of the shard and its own exit
# Seconds: 25
# Cores: 1
"""`add-shards 1` is killed after it has opened the shard, before it has printed anything. The operator repeats it, as
the manual says.

Expected: the cluster has one more shard, because shards cannot be removed. With --control the kill precedes the
opening.
"""

import os
import signal

from interrupted_growth_support import start_slow_command
from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from suspected_helpers import Cluster, print_event


def main():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}", is_quiet=True)
    command = start_slow_command("cluster add-shards 1 --cluster cluster")
    require(wait_until(lambda: cluster.list_server_pids(1), 60), "shard 1 did not start")
    if not IS_CONTROL:

        def is_open():
            status = cluster.run_command("cluster status", False, is_quiet=True).stdout
            return "s1r0" in status and "not open" not in status

        require(wait_until(is_open, 60, 0), "shard 1 did not open")
    require(command.poll() is None, "the command has ended")
    os.killpg(command.pid, signal.SIGKILL)
    print_event(f"the first command ends with the status {command.wait()}")
    cluster.run_command("cluster add-shards 1", False)
    shard_count = len(cluster.get_shards())
    print_event(
        f"the cluster has {shard_count} shards instead of 2" if shard_count != 2 else "the cluster has 2 shards"
    )
    return shard_count != 2


run_reproducer(main)
