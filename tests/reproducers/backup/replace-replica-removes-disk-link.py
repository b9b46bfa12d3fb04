# Bug: OTHER-5
# Seconds: 5
# Cores: 1
"""The disk path of a replica is a symbolic link to another volume, and `cluster replace-replica` rebuilds that replica.

Expected: the command erases and rebuilds that disk, or refuses. With --control a rolling restart runs instead.
"""

import pathlib

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    link, target = cluster.get_disk_path(0, 1), pathlib.Path("volume.disk").absolute()
    link.rename(target)
    link.symlink_to(target)
    cluster.run_command("cluster up")
    cluster.run_command(
        "cluster rolling-restart" if IS_CONTROL else "cluster replace-replica --shard 0 --replica 1", check=False
    )
    print(f"the replica now uses {link.resolve()}")
    return link.resolve() != target.resolve()


run_reproducer(run_scenario)
