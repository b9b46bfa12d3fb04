# Bug: HANG-113
# Expected failure: a create far below the limit gives ETIMEDOUT
# Race: the command must be killed before it opens the shard
# Seconds: 20
# Cores: 1
"""`add-shards` is killed, and the machine of the new, unopened shard is lost. uid 1000 has used 1 of 1,000,000 inodes.

Expected: the interruption leaves a working cluster, so its creates on shard 0 succeed. With --control the
quota belongs to another user.
"""

import os
import signal
import time

from interrupted_growth_support import start_slow_command
from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from suspected_helpers import Cluster, print_event

CALLER = {"uid": 1000, "gid": 1000, "groups": []}


def main():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(3)}", is_quiet=True)
    cluster.run_command("fs mkdir -m 777 /home")
    cluster.run_command(f"quota set --user {2000 if IS_CONTROL else 1000} --inodes 1000000")
    session = cluster.start_session("--timeout 10")
    session.require_success("create", path="/home/before", caller=CALLER)

    command = start_slow_command("cluster add-shards 1 --cluster cluster")
    require(wait_until(lambda: cluster.list_server_pids(1), 60), "shard 1 did not start")
    os.killpg(command.pid, signal.SIGKILL)
    cluster.kill_agent(int(cluster.get_disk_path(1, 0).parts[-5].removeprefix("cluster-agent")))
    time.sleep(3)
    status = cluster.run_command("cluster status", False).stdout
    require("not open" in status, "shard 1 is open")
    session.require_success("create", path="/home/by-root")
    reply = session.execute_request("create", path="/home/after", caller=CALLER)
    print_event(f"a create far below the limit gives {reply.get('error', 'success')}")
    return not reply["ok"]


run_reproducer(main)
