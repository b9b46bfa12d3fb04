# Bug: SECURITY-7
# Seconds: 5
# Cores: 1
"""An eviction by an operator is permanent, and an evicted session is unusable.

An idle client of the library is evicted, and a shard is added. The client then creates a file in a directory of that
shard.
Expected: the create fails. With --control the shard is added before the eviction.
"""

import subprocess
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, build_library_command, run_reproducer


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    program = subprocess.Popen(
        build_library_command("create_on_request", "cluster"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    cluster.processes.append(program)
    commands = [f"cluster evict --client {int(program.stdout.readline())}", "cluster add-shards 1"]
    for command in reversed(commands) if IS_CONTROL else commands:
        cluster.run_command(command)
    directory_id = cluster.run_batch([{"op": "mkdir", "path": "/added", "shard": 1}])[0]["id"]
    time.sleep(2)
    print(program.communicate(directory_id + "\n", timeout=40)[0])
    return cluster.run_command("fs stat /added/after-eviction", False).returncode == 0


run_reproducer(run_scenario)
