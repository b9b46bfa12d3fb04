# Bug: HANG-100
# Seconds: 3
# Cores: 0.5
"""`cluster up` with simulated disks looked for a base image below a mount of that cluster, which is beside its directory.

Expected: the cluster starts, although the mount would wait for a day. With --control nothing is mounted.
"""

import os

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --disk simulated")
    # The agent stops at the first sibling with an image, and the order of a listing depends on the filesystem.
    for mountpoint in [] if IS_CONTROL else ["a", "m", "z"]:
        os.mkdir(mountpoint)
        cluster.start_command(f"mount --timeout 86400 --no-leases {mountpoint}")
        assert wait_until(lambda path=mountpoint: os.path.ismount(path), 120), f"{mountpoint} is not mounted"
    cluster.run_command("cluster down")
    cluster.run_command("cluster up")
    return False


run_reproducer(main)
