# Bug: OTHER-66
# Seconds: 10
# Cores: 1
"""A drain moves a sole replica while `backup` copies it. `ShardSource` keeps the members of the cut, and takes another
cut only after one of them has answered `SnapshotLost`. So the backup of a healthy cluster exits with 4 after --timeout.

Expected: the command takes another cut, as after a restart of that replica. With --control the replica restarts.
"""

import signal

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def test_backup():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(2)}")
    requests = [{"op": "symlink", "path": f"/f{index}", "target": "x" * 4000} for index in range(5000)]
    cluster.run_batch(requests, "--concurrency 64")
    address = f"127.0.0.{int(str(cluster.get_disk_path(0, 0)).split('-agent')[1][0]) + 1}:7400"
    command = cluster.start_command("cluster backup backup")
    require("cut all shards" in command.stdout.readline(), "no cut")
    # This stands for the duration of a large copy.
    command.send_signal(signal.SIGSTOP)
    cluster.run_command("cluster rolling-restart" if IS_CONTROL else f"cluster drain-machine {address}")
    cluster.run_command("fs mkdir /healthy")
    command.send_signal(signal.SIGCONT)
    print(command.communicate()[0], end="")
    return command.returncode


run_reproducer(test_backup)
