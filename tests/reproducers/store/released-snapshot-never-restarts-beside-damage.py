# Bug: HANG-42
# Race: the pause must begin before the leader has read the last chunk of its snapshot
# Seconds: 35
# Cores: 1
"""A rebuild must continue after a short pause of its receiver, also from a full leader with a damaged block.

Replicas 0 and 1 are low on space and have the same damaged block. Replica 2 starts on an empty disk of another
filesystem, and pauses for 3 s during its snapshot. The leader releases the snapshot for a compaction that the damage
prevents, and never starts the transfer again. With --control replica 2 does not pause.
"""

import os
import re
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import (
    TABLE_OFFSET,
    Session,
    create_files,
    damage_marker,
    mount_tmpfs,
    print_event,
    start_cluster,
)


def fill_shard(session, index):
    """Creates files from `index` on until one fails. Returns the next unused index."""
    while not create_files(session, range(index, index + 10)):
        index += 10
    return index + 10


def has_table(path):
    with open(path, "rb") as file:
        return b"marker-" in os.pread(file.fileno(), 1 << 20, TABLE_OFFSET)


def is_leader_low_on_space(cluster):
    return f"s0r{cluster.get_status()['leader']}: is low on space" in cluster.format_status()


def main():
    with (
        mount_tmpfs(330) as mountpoint,
        mount_tmpfs(400) as spare_mountpoint,
        start_cluster("--shards 1 --capacity-gib 1 --allow-faults", mountpoint) as cluster,
    ):
        session = Session(cluster, 5)
        cluster.inject_fault("kill", 2)
        cluster.get_disk_path(2).unlink()
        assert not create_files(session, range(2500)), "the creation of the files failed"
        time.sleep(3)
        next_index = fill_shard(session, 2500)
        time.sleep(3)
        cluster.inject_fault("kill", "all", check=False)
        for index in (0, 1):
            damage_marker(cluster.get_disk_path(index), b"marker-0000100")
        for index in (0, 1):
            cluster.inject_fault("power-on", index)
        time.sleep(2)
        result = cluster.run_command("cluster discard-damage --shard 0", False)
        require("lost file" in result.stdout, f"the damage was not found: {result.stdout}{result.stderr}")
        for _ in range(12):
            next_index = fill_shard(session, next_index)
            time.sleep(2.5)
            session.execute_request("setattr", path="/f2000", mode="600")
            time.sleep(3)
            if is_low := is_leader_low_on_space(cluster):
                break
            # The replicas share a filesystem, so either one may be the first to lack space.
            if match := re.search(r"s0r(\d): is low on space", cluster.format_status()):
                cluster.run_command(f"cluster transfer-leader --shard 0 --replica {match[1]}", False)
        require(is_low, "the leader is not low on space")

        path = spare_mountpoint / "disk"
        path.touch()
        os.truncate(path, 1 << 30)
        cluster.get_disk_path(2).symlink_to(path)
        cluster.inject_fault("power-on", 2)
        if not IS_CONTROL:
            assert wait_until(lambda: has_table(path), 20, 0.002), "replica 2 got no snapshot"
            cluster.inject_fault("pause", 2)
            time.sleep(3)
            cluster.inject_fault("resume", 2)
        is_healthy = wait_until(cluster.is_healthy, 25, 0.2)
        print_event(f"replica 2 caught up: {is_healthy}")
        print(cluster.format_status())
        return not is_healthy


run_reproducer(main)
