# Bug: LOSS-93
# Expected failure: [1-9][0-9]* of 5000 files are lost, although every data block is intact
# Seconds: 20
# Cores: 1
"""One bit of a table's index block is flipped on the only replica. Every data block, and every list of keys, is intact.

Expected: `discard-damage` gives up only unreadable records, so no file is lost. With --control no bit is flipped.
"""

import itertools
import mmap
import os
import re
import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import TABLE_OFFSET
from suspected_helpers import Cluster, print_event

PATHS = [f"/d/{index:04}-entry-{index:04}" for index in range(5000)]


def flip_index_bit(path):
    """Only the index block has consecutive names that are far apart, namely the last name of each data block."""
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        end_offset = os.fstat(file.fileno()).st_blocks * 512
        matches = list(re.compile(rb"-entry-(\d{4})").finditer(data, TABLE_OFFSET, end_offset))
        pairs = itertools.pairwise(matches)
        offsets = [
            first.start()
            for first, second in pairs
            if int(second[1]) - int(first[1]) > 50 and second.start() - first.start() < 100
        ]
        require(offsets, "the disk has no index block with two names")
        data[offsets[0]] ^= 1


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    cluster.run_batch(
        [{"op": "mkdir", "path": "/d"}] + [{"op": "create", "path": path} for path in PATHS],
        "--no-leases --concurrency 64",
    )
    # An idle replica takes a checkpoint within 2 s.
    time.sleep(5)
    cluster.run_command("cluster down", is_quiet=True)
    if not IS_CONTROL:
        flip_index_bit(cluster.get_disk_path(0, 0))
    cluster.run_command("cluster up --timeout 5", False, is_quiet=True)
    cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss")
    cluster.run_command("fsck --repair", False)
    replies = cluster.run_batch([{"op": "stat", "path": path} for path in PATHS], "--concurrency 64", check=False)
    lost_count = sum(not reply["ok"] for reply in replies)
    print_event(f"{lost_count} of {len(PATHS)} files are lost, although every data block is intact")
    return lost_count > 0


run_reproducer(main)
