# Bug: WRONG-103
# Expected failure: the holder still answers with the discarded file: True
# Seconds: 30
# Cores: 1
"""A client has cached a file, and keeps reading it. Its block is damaged on the only replica, and `discard-damage`
removes it.

Expected: within a lease the client gives `ENOENT`, like all others. With --control it has `--no-leases`.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import create_files, damage_marker
from suspected_helpers import Cluster, print_event

OBSERVATION_S = 12


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    other = cluster.start_session("--no-leases --concurrency 64 --timeout 5")
    assert not create_files(other, range(50)), "the creation of the files failed"
    holder = cluster.start_session("--timeout 5" + " --no-leases" * IS_CONTROL)
    # An idle replica takes a checkpoint within 2 s.
    time.sleep(4)
    holder.require_success("stat", path="/f20")
    damage_marker(cluster.get_disk_path(0, 0), b"marker-0000020-")
    output = cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout
    require(other.execute_request("stat", path="/f20").get("error") == "ENOENT", f"/f20 was not lost: {output}")
    for _ in range(OBSERVATION_S):
        time.sleep(1)
        reply = holder.execute_request("stat", path="/f20")
    print_event(f"{OBSERVATION_S} s after the discard, stat by the holder: {reply}")
    print_event(f"the holder still answers with the discarded file: {reply['ok']}")
    cluster.run_command("fsck --repair", False)
    print_event("after the repair:", holder.execute_request("stat", path="/f20"))
    return reply["ok"]


run_reproducer(main)
