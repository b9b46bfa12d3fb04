# Bug: LOSS-23
# Expected failure: repeats the inode id
# Seconds: 10
# Cores: 0.5
"""The only shard of a cluster does not notice the rollback of its filesystem, which includes its start record.

Expected: the shard grants no inode id again. With --control the filesystem is only mounted again.
"""

import subprocess

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

MOUNT_COMMAND = "mount -o loop image volume"


def create_file(cluster, path):
    cluster.run_command("cluster up")
    session = Session(cluster)
    reply = session.execute_request("create", path=path)
    require(reply["ok"], f"create returned {reply}")
    session.kill_process()
    return reply["id"]


def remount_volume(cluster, command):
    cluster.run_command("cluster down")
    require(wait_until(lambda: subprocess.run(["umount", "volume"]).returncode == 0, 20, 0.1), "the volume is busy")
    run_shell(f"{command}; {MOUNT_COMMAND}")


def main():
    run_shell(f"truncate -s 1G image; mkfs.ext4 -q image; mkdir volume; {MOUNT_COMMAND}")
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1", "volume") as cluster:
        remount_volume(cluster, "cp --sparse=always image snapshot")
        first_id = create_file(cluster, "/first")
        remount_volume(cluster, "true" if IS_CONTROL else "mv snapshot image")
        is_repeated = create_file(cluster, "/second") == first_id
        print_event("the shard repeats the inode id" if is_repeated else "the shard grants a new inode id")
        return is_repeated


run_reproducer(main)
