# Bug: LOSS-41
# Seconds: 45
# Cores: 0.5
"""A cluster directory that is restored in place from a copy of the stopped cluster can keep a matching start record.

The record keeps its identity if a full filesystem makes the server overwrite it. Without birth times (ext4 with
inodes of 128 bytes), it regains its identity whenever a later record reuses the inode number.
Expected: the cluster grants no inode id again. With --control the filesystem has space and birth times.
"""

import os
import pathlib

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell
from store_support import fill_filesystem

MAX_START_COUNT = 40


def create_file(cluster, path):
    cluster.run_command("cluster up", is_quiet=True)
    (reply,) = cluster.run_batch([{"op": "create", "path": path}])
    cluster.run_command("cluster down", is_quiet=True)
    return reply["id"]


def repeats_id(volume, is_full):
    cluster = Cluster(f"{volume}/cluster")
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    record_path = cluster.directory / "starts/s0r0.toml"
    copied_inode = os.stat(record_path).st_ino
    run_shell(f"rm -rf copy; cp -a {cluster.directory} copy")
    if is_full:
        fill_filesystem(pathlib.Path(volume))
    ids = [create_file(cluster, "/file0")]
    while volume == "ext4" and os.stat(record_path).st_ino != copied_inode and len(ids) < MAX_START_COUNT:
        ids.append(create_file(cluster, f"/file{len(ids)}"))
    run_shell(f"rm -f {volume}/filler; cp -aT copy {cluster.directory}")
    new_id = create_file(cluster, "/restored")
    print(f"{volume}: ids before the restore: {ids}, after it: {new_id}")
    return new_id in ids


def main():
    run_shell(f"""mkdir tmpfs ext4; mount -t tmpfs -o size=200m tmpfs tmpfs
        truncate -s 1200M image; mkfs.ext4 -q -I {256 if IS_CONTROL else 128} image; mount -o loop image ext4""")
    return any([repeats_id("tmpfs", not IS_CONTROL), repeats_id("ext4", False)])


run_reproducer(main)
