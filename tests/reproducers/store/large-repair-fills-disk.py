# Bug: HANG-3
# Race: the repair must not fit, which depends on the progress of compaction
# Seconds: 130
# Cores: 1
"""A replica whose disk file was truncated is repaired from its two intact peers without an operator.

The disks are 55% full, and the file of one follower loses most of its tables. The repair writes the records again,
but the damaged tables stay allocated until their whole run is repaired. So the disk fills, the repair never ends,
and the leader refuses all growth with ENOSPC. With --control the disks are 20% full.
"""

import os
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import TABLE_OFFSET, Session, create_files, print_event, start_cluster

FILE_COUNT = 12000 if IS_CONTROL else 36000
# The leader keeps a follower's last report of low space for one maximum election timeout, which is far shorter.
REPORT_EXPIRY_TIMEOUT_S = 3


def decode_varint(data, offset):
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
        if data[offset - 1] < 128:
            return value, offset


def read_manifest_extent(path):
    """Returns the offset and the length that the superblock states."""
    with open(path, "rb") as file:
        sector, offset, fields = file.read(512), 12, []
    for _ in range(7):
        value, offset = decode_varint(sector, offset)
        fields.append(value)
    return fields[5], fields[6]


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        assert not create_files(session, range(FILE_COUNT)), "the creation of the files failed"
        require(
            wait_until(
                lambda: (
                    cluster.is_healthy()
                    and not any(replica["compaction_backlog_bytes"] for replica in cluster.get_status()["replicas"])
                ),
                40,
            ),
            "the shard is not idle",
        )
        time.sleep(3)
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        print(cluster.format_status())
        cluster.inject_fault("kill", 2)
        path = cluster.get_disk_path(2)
        manifest_offset, manifest_bytes = read_manifest_extent(path)
        print_event("the manifest is at MiB", manifest_offset >> 20)
        size_bytes = max(TABLE_OFFSET + (16 << 20), manifest_offset + manifest_bytes)
        if size_bytes < 160 << 20:
            os.truncate(path, size_bytes)
        else:
            # A damaged manifest would cause a rebuild instead of a repair, so only the tables are zeroed.
            with open(path, "r+b", buffering=0) as file:
                manifest = os.pread(file.fileno(), manifest_bytes, manifest_offset)
                file.truncate(TABLE_OFFSET + (16 << 20))
                os.pwrite(file.fileno(), manifest, manifest_offset)
        cluster.inject_fault("power-on", 2)

        def is_repaired():
            replica = cluster.get_status()["replicas"][2]
            integrity = replica.get("integrity") or {}
            print_event(
                replica["role"],
                (replica.get("used_bytes") or 0) >> 20,
                (replica.get("rss_bytes") or 0) >> 20,
                integrity,
            )
            return (
                replica["role"] == "follower" and integrity["damaged_count"] == 0 and not integrity["is_low_on_space"]
            )

        time.sleep(5)
        has_recovered = wait_until(is_repaired, 90, 10)
        replies = []

        def has_space_for_create():
            replies.append(session.execute_request("create", path="/new"))
            print_event("create:", replies[-1])
            return replies[-1].get("error") != "ENOSPC"

        wait_until(has_space_for_create, REPORT_EXPIRY_TIMEOUT_S, 0.2)
        print(cluster.format_status())
        return 0 if has_recovered and replies[-1]["ok"] else 1


run_reproducer(main)
