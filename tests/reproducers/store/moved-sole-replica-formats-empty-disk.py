# Bug: OTHER-6
# Seconds: 10
# Cores: 0.5
"""A sole replica whose disk is empty exits and leaves the disk as it is.

After `drain-machine` has moved a sole replica, its index is 1, and the server assumes that it has peers. On an empty
disk it writes a new superblock and keeps running as a learner that nobody can rebuild. With --control the replica is
not moved.
"""

import os
import pathlib
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 --allow-faults {cluster.start_agents(2)}")
    cluster.run_command("fs touch /saved")
    if not IS_CONTROL:
        machine_index = int(next(pathlib.Path().glob("cluster-agent*/**/s0r0.disk")).parts[0][-1])
        cluster.run_command(f"cluster drain-machine 127.0.0.{machine_index + 1}:7400")
    index = cluster.get_shards()[0]["leader"]
    path = cluster.get_disk_path(0, index)
    cluster.run_command(f"fault kill --shard 0 --replica {index}")
    os.truncate(path, 0)
    cluster.run_command(f"fault power-on --shard 0 --replica {index}", check=False)
    time.sleep(5)
    cluster.run_command("cluster status", check=False)
    with open(path, "rb") as file:
        is_formatted = any(file.read(512))
    print(f"the empty disk was formatted: {is_formatted}")
    return is_formatted


run_reproducer(main)
