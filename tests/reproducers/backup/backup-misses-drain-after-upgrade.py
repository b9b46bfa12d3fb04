# Bug: OTHER-68
# Race: the command must be stopped before its copy ends
# Seconds: 25
# Cores: 1
"""During one backup, `cluster upgrade` restarts the agents, and a drain later moves a sole replica. The stalled copy calls
`refresh_state`, which does not reconnect to restarted agents, so it never learns the move and exits with 4.

Expected: the command takes another cut. With --control only the servers restart before the drain.
"""

import signal

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def test_backup():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(2)}")
    requests = [{"op": "symlink", "path": f"/f{index}", "target": "x" * 4000} for index in range(12000)]
    cluster.run_batch(requests, "--concurrency 64")
    address = f"127.0.0.{int(str(cluster.get_disk_path(0, 0)).split('-agent')[1][0]) + 1}:7400"
    command = cluster.start_command("cluster backup backup")
    for change in "rolling-restart" if IS_CONTROL else "upgrade", f"drain-machine {address}":
        require(any("cut all shards" in line for line in command.stdout), f"the backup ended before this cut, with exit code {command.poll()}")
        # This stands for the duration of a large copy.
        command.send_signal(signal.SIGSTOP)
        cluster.run_command(f"cluster {change}")
        command.send_signal(signal.SIGCONT)
    cluster.run_command("fs mkdir /healthy")
    print(command.stdout.read(), end="")
    return command.wait()


run_reproducer(test_backup)
