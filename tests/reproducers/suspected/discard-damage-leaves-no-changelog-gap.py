# Bug: WRONG-103
# Expected failure: the discarded names have neither a record nor a gap: True
# Seconds: 15
# Cores: 1
"""`discard-damage` removes one block of names, and `fsck --repair` follows, while a consumer is registered.

Expected: the consumer reads a `gap`, or the removals, so that it does not keep those names permanently. With
--control one name is unlinked instead.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import damage_marker
from suspected_helpers import Cluster, print_event


def list_names(cluster):
    return set(cluster.run_command("fs ls /d", is_quiet=True).stdout.split())


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    cluster.run_command("fs mkdir /d")
    cluster.run_batch(
        [{"op": "create", "path": f"/d/{index:04}-entry-{index:04}"} for index in range(2000)], "--no-leases"
    )
    cluster.run_command("changelog register index")
    names = list_names(cluster)
    # An idle replica takes a checkpoint within 2 s.
    time.sleep(5)
    if IS_CONTROL:
        cluster.run_command("fs rm /d/1000-entry-1000")
    else:
        cluster.run_command("cluster down", is_quiet=True)
        damage_marker(cluster.get_disk_path(0, 0), rb"(?s)entry-1000(?=.{0,400}entry-1001)")
        cluster.run_command("cluster up", is_quiet=True)
        cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss")
        cluster.run_command("fsck --repair", False, is_quiet=True)
    lost_names, records = names - list_names(cluster), cluster.read_changelog("index")
    require(lost_names, "no name was lost")
    removed_names = {record["name"] for record in records if record["op"] in ("unlink", "rename")}
    has_gap = any(record["op"] == "gap" for record in records)
    print_event(
        f"{len(lost_names)} names are gone; {len(records)} records of the kinds { {r['op'] for r in records} }"
    )
    is_hidden = not has_gap and not lost_names <= removed_names
    print_event(f"the discarded names have neither a record nor a gap: {is_hidden}")
    return is_hidden


run_reproducer(main)
