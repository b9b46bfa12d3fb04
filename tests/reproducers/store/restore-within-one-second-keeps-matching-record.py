# Bug: LOSS-42
# Seconds: 30
# Cores: 0.5
"""A start, a copy, another start and a restore in place within one second must not leave a matching start record.

ext4 with inodes of 128 bytes has no birth times, and change times in whole seconds. A hard link stands in for the
reuse of the record's inode number. Expected: the cluster grants no inode id again, also if the filesystem's clock is
5 s behind that of the server, as a file server's can be.
With --control the second start comes a second later.
"""

import os
import pathlib
import time

from clock_support import build_clock_environment
from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell

ROUND_COUNT = 3


def create_file(cluster, path):
    cluster.run_command("cluster up", is_quiet=True)
    (reply,) = cluster.run_batch([{"op": "create", "path": path}])
    cluster.run_command("cluster down", is_quiet=True)
    return reply["id"]


def repeats_id(directory):
    cluster = Cluster(directory)
    time.sleep(1.02 - time.time() % 1)
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    cluster.run_command("cluster down", is_quiet=True)
    run_shell(f"cp -a {directory} {directory}-copy; ln {directory}/starts/s0r0.toml {directory}-record")
    if IS_CONTROL:
        time.sleep(1.1)
    old_id = create_file(cluster, "/file")
    run_shell(f"mv {directory}-record {directory}/starts/s0r0.toml; cp -aT {directory}-copy {directory}")
    new_id = create_file(cluster, "/restored")
    print(f"id before the restore: {old_id}, after it: {new_id}")
    run_shell(f"rm -r {directory} {directory}-copy")
    return new_id == old_id


def main():
    run_shell("mkdir ext4; truncate -s 1200M image; mkfs.ext4 -q -I 128 image; mount -o loop image ext4")
    for offset_s in (0, 5):
        if offset_s:
            os.environ.update(build_clock_environment(pathlib.Path.cwd(), offset_s))
        if any(repeats_id(f"ext4/cluster{offset_s}-{index}") for index in range(ROUND_COUNT)):
            return True
    return False


run_reproducer(main)
