# Bug: LOSS-42
# Seconds: 10
# Cores: 0.5
"""A restore in place left a matching start record if the filesystem's clock was set back to the second of the copied start.

ext4 with inodes of 128 bytes has no birth times. A hard link stands in for the reuse of the record's inode number, and
`debugfs` for that clock. Expected: the cluster grants no inode id again. With --control the clock is one second later.
"""

import os
import subprocess

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until

MOUNT_COMMAND = "mount -o loop image ext4"
RECORD_PATH, STAMP_PATH = "cluster/starts/s0r0.toml", "cluster/starts/s0r0.stamp"


def create_file(cluster, path):
    cluster.run_command("cluster up")
    (reply,) = cluster.run_batch([{"op": "create", "path": path}])
    cluster.run_command("cluster down")
    return reply["id"]


def main():
    run_shell(f"mkdir ext4; truncate -s 1200M image; mkfs.ext4 -q -I 128 image; {MOUNT_COMMAND}")
    cluster = Cluster("ext4/cluster")
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    restore_time_s = int(os.stat(f"ext4/{STAMP_PATH}").st_ctime) + IS_CONTROL
    run_shell(f"cp -a ext4/cluster ext4/copy; ln ext4/{RECORD_PATH} ext4/record")
    old_id = create_file(cluster, "/file")
    run_shell(f"mv ext4/record ext4/{RECORD_PATH}; cp -aT ext4/copy ext4/cluster")
    require(wait_until(lambda: subprocess.run(["umount", "ext4"]).returncode == 0, 20, 0.1), "the volume is busy")
    run_shell(f"debugfs -w -R 'set_inode_field {STAMP_PATH} ctime @{restore_time_s}' image; {MOUNT_COMMAND}")
    assert os.stat(f"ext4/{STAMP_PATH}").st_ctime == restore_time_s
    is_repeated = create_file(cluster, "/restored") == old_id
    print("the cluster repeats the inode id" if is_repeated else "the cluster grants a new inode id")
    return is_repeated


run_reproducer(main)
