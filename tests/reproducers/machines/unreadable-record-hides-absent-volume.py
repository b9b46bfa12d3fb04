# Bug: HANG-76
# Seconds: 15
# Cores: 0.5
"""`disks/` is the empty mountpoint of an absent volume on two machines. One has a damaged `disk-directory.toml`, and
the other has lost its logs. `cluster up` creates blank disks on both.

Expected: neither `cluster up` nor `replace-replica` creates a disk there. With --control the files are intact.
"""

import os

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_start():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}")
    cluster.run_command("cluster down")
    mountpoints = [cluster.get_disk_path(0, index).parent for index in range(2)]
    for index, mountpoint in enumerate(mountpoints):
        run_shell(f"mv {mountpoint} volume{index}; mkdir {mountpoint}")
    if not IS_CONTROL:
        run_shell(f"truncate -s 10 {mountpoints[0].parent}/disk-directory.toml; rm -r {mountpoints[1].parent}/logs")
    cluster.run_command("cluster up --timeout 2", False)
    if os.listdir(mountpoints[0]) or os.listdir(mountpoints[1]):
        return True
    cluster.run_command("cluster down")
    run_shell(f"mv -T volume1 {mountpoints[1]}")
    run_shell(f"mv -T volume0 {mountpoints[0]}")
    cluster.run_command("cluster up")
    run_shell(f"mv {mountpoints[0]} volume0; mkdir {mountpoints[0]}")
    result = cluster.run_command("cluster replace-replica --shard 0 --replica 0", False)
    return os.listdir(mountpoints[0]) or "mount its volume" not in result.stderr


run_reproducer(test_start)
