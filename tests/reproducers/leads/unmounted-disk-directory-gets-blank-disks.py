# Bug: HANG-29
# Seconds: 15
# Cores: 0.5
"""`cluster up` creates blank disks if `disks/` is the empty mountpoint of a volume that is not mounted.

That holds for two of three machines. Expected: no disk is created there. With --control the volumes are mounted.
"""

import os

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def run_scenario():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}")
    cluster.run_command("fs create /saved")
    cluster.run_command("cluster down")
    mountpoints = [cluster.get_disk_path(0, index).parent for index in range(2)]
    for index, mountpoint in enumerate(mountpoints):
        run_shell(f"mv {mountpoint} volume{index}; mkdir {mountpoint}")
        if IS_CONTROL:
            run_shell(f"mount --bind volume{index} {mountpoint}")
    cluster.run_command("cluster up --timeout 5", False)
    cluster.run_command("cluster status", False)
    cluster.run_command("cluster down", False)
    for mountpoint in mountpoints if IS_CONTROL else []:
        run_shell(f"umount --lazy {mountpoint}")
    names = sorted(name for mountpoint in mountpoints for name in os.listdir(mountpoint))
    print(f"disks below the mountpoints: {names}")
    return bool(names)


run_reproducer(run_scenario)
