# Bug: HANG-117
# Expected failure: with two of three replicas running, a create gives E[A-Z]+
# Seconds: 30
# Cores: 1
"""On four machines, the machine of a follower and that of the only witness fail together. The leader and one follower
keep running.

Expected, as in 122832d0: the two replicas keep serving. With --control the cluster has `--max-witnesses 0`.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event


def main():
    cluster = Cluster()
    options = "--max-witnesses 0" * IS_CONTROL
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {options} {cluster.start_agents(4)}", is_quiet=True)
    cluster.run_command("fs create /before")
    time.sleep(2)
    machines = [int(cluster.get_disk_path(0, index).parts[-5].removeprefix("cluster-agent")) for index in range(3)]
    follower_index = (cluster.get_shards()[0]["leader"] + 1) % 3
    for machine in [machines[follower_index], *set(range(4)) - set(machines)]:
        cluster.kill_agent(machine)
    (reply,) = cluster.run_batch([{"op": "create", "path": "/after"}], "--timeout 10", check=False)
    cluster.run_command("cluster status", False)
    print_event(f"with two of three replicas running, a create gives {reply.get('error', 'success')}")
    return not reply["ok"]


run_reproducer(main)
