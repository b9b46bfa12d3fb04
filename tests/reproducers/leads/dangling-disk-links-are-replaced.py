# Bug: HANG-29
# Seconds: 15
# Cores: 1
"""A restart reopens the data. Two of three machines link their disks to a volume that is not mounted at first.

Expected: the links stay, and once the volume is mounted again, the saved file exists.
With --reboot the agents restart by themselves, without `cluster up`. With --control the volume stays mounted.
"""

import os
import subprocess
import sys
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}")
    cluster.run_command("cluster down")
    os.mkdir("device"), os.mkdir("volume")

    def mount_volume():
        return subprocess.run(["mount", "--bind", "device", "volume"], check=True)

    mount_volume()
    disks = [cluster.get_disk_path(0, index) for index in range(3)]
    linked_disks = disks[:2]
    for disk in linked_disks:
        disk.rename(f"device/{disk.name}")
        disk.symlink_to(os.path.abspath(f"volume/{disk.name}"))
    cluster.run_command("cluster up")
    cluster.run_command("fs create /saved")
    if "--reboot" in sys.argv:
        for index in range(3):
            cluster.kill_agent(index)
        time.sleep(1)
    else:
        cluster.run_command("cluster down")
    if not IS_CONTROL:
        subprocess.run(["umount", "volume"], check=True)
    if "--reboot" in sys.argv:
        for index in range(3):
            cluster.start_agent(index)
        time.sleep(3)
    else:
        cluster.run_command("cluster up --timeout 4", False)
    if not IS_CONTROL:
        mount_volume()
    cluster.run_command("cluster down", False)
    cluster.run_command("cluster up --timeout 5", False)
    cluster.run_command("cluster status", False)
    result = cluster.run_command("fs --timeout 2 stat /saved", False)
    link_count = sum(disk.is_symlink() for disk in disks)
    print(f"{link_count} of {len(linked_disks)} links remain")
    return link_count < len(linked_disks) or result.returncode


run_reproducer(run_scenario)
