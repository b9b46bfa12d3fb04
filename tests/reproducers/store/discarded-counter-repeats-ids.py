# Bug: LOSS-53
# Seconds: 20
# Cores: 0.5
"""A grant that waits for a damaged id counter repeats ids when `discard-damage` rebuilds it, because the random skip follows later.

The rebuilt counter is the highest surviving id plus exactly 2^42, which a restore has also skipped. A restored cluster
creates files, and the block with its newest inodes and the counter is then damaged. An idle client runs during the command.
Expected: new files get new ids (S3). With --control the client starts after the command.
With --replicated all three replicas have the damage.
"""

import sys
import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Cluster, Session, create_files, damage_marker, print_event, start_cluster

FILE_COUNT = 1000
GRANT_SIZE = 16384
REPLICA_COUNT = 3 if "--replicated" in sys.argv else 1
OPTIONS = f"--replicas {REPLICA_COUNT} --capacity-gib 1"


def create_numbered_files(session, prefix, count):
    replies = session.execute_requests([{"op": "create", "path": f"/{prefix}{index}"} for index in range(count)])
    assert all(reply["ok"] for reply in replies), replies
    return {reply["id"]: f"/{prefix}{index}" for index, reply in enumerate(replies)}


def damage_counter(cluster, last_path, marker):
    session = Session(cluster)
    session.require_success("setxattr", path=last_path, name="user.a", value=marker)
    # These handles separate the counters from the records of transactions.
    session.execute_requests([{"op": "open", "path": f"/f{index}"} for index in range(FILE_COUNT)])
    # An idle replica takes a checkpoint within 2 s.
    time.sleep(3)
    cluster.run_command("cluster down")
    session.kill_process()
    for replica in range(REPLICA_COUNT):
        damage_marker(cluster.get_disk_path(replica), marker.encode())
    cluster.run_command("cluster up --timeout 10", False)


def shows_bug():
    with start_cluster(f"--shards 1 {OPTIONS}") as cluster:
        assert not create_files(Session(cluster), range(FILE_COUNT), 20), "the creation of the files failed"
        backup = cluster.directory.parent / "backup"
        cluster.run_command(f"cluster backup {backup}")
        cluster.run_command("cluster down")
        cluster = Cluster(cluster.directory.parent / "restored")
        cluster.run_command(f"cluster restore {backup} {OPTIONS}")
        session = Session(cluster, concurrency=1)
        old_paths = create_numbered_files(session, "old", 5)
        session.kill_process()
        damage_counter(cluster, "/old4", "marker-of-last-inode")

        if not IS_CONTROL:
            # A client requests its first ids when it starts.
            session = Session(cluster, concurrency=512)
            require(session.execute_request("stat", path="/f1")["ok"], "the damaged block has other records")
        print_event(cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout.splitlines()[-1])
        print_event(cluster.run_command("fsck --repair").stdout.splitlines()[-1])
        if IS_CONTROL:
            session = Session(cluster, concurrency=512)
        new_paths = create_numbered_files(session, "new", GRANT_SIZE)
        print_event("old ids:", list(old_paths), "new ids:", min(new_paths), "to", max(new_paths))
        repeated_ids = new_paths.keys() & old_paths.keys()
        print_event("repeated ids:", {id: (old_paths[id], new_paths[id]) for id in repeated_ids})
        return bool(repeated_ids)


run_reproducer(shows_bug)
