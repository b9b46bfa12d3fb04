# Bug: LOSS-23
# Expected failure: repeats the inode id
# Seconds: 10
# Cores: 0.5
"""The only shard of a cluster does not notice the rollback of its filesystem, which includes its start record.

Expected: the shard grants no inode id again. With --control the filesystem is only mounted again.
"""

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, print_event, start_cluster
from volume_support import create_volume, remount_volume


def create_file(cluster, path):
    cluster.run_command("cluster up")
    session = Session(cluster)
    reply = session.execute_request("create", path=path)
    require(reply["ok"], f"create returned {reply}")
    session.kill_process()
    return reply["id"]


def main():
    create_volume("1G")
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1", "volume") as cluster:
        remount_volume(cluster, "cp --sparse=always image snapshot")
        first_id = create_file(cluster, "/first")
        remount_volume(cluster, "true" if IS_CONTROL else "mv snapshot image")
        is_repeated = create_file(cluster, "/second") == first_id
        print_event("the shard repeats the inode id" if is_repeated else "the shard grants a new inode id")
        return is_repeated


run_reproducer(main)
