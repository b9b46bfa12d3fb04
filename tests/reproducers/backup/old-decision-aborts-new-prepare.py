# Bug: LOSS-47
# Seconds: 25
# Cores: 1
"""After an accepted rollback, a returning shard's decision of the abandoned history aborts a new prepare with that LSN.

Shard 0 is restored and resumed while shard 2 is down, so it reuses the LSNs that only shard 2 has seen. Shard 2 returns
while new renames between shards 0 and 1 are in doubt. With `--control` it has retired its decision before its failure.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

ACCEPT_COMMAND = "cluster accept-rollback --shard 0 --accept-data-loss"
RENAME_COUNT = 60


def count_in_doubt(cluster):
    return max(replica.get("in_doubt_count") or 0 for replica in cluster.get_status(0)["replicas"])


def restart_shard_2(cluster):
    cluster.inject_fault("restore-network", "all", shard=2)
    cluster.inject_fault("power-on", "all", shard=2)
    require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "no rollback")
    cluster.run_command(ACCEPT_COMMAND)
    # Shard 2 sends its unretired decisions when it finds a new leader of shard 0.
    time.sleep(4)


def shows_bug():
    with start_cluster("--shards 3 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy = cluster.directory / "disks", cluster.directory / "copy"
        session = Session(cluster)
        for shard in range(3):
            session.require_success("mkdir", path=f"/s{shard}", shard=shard)
        for index in range(RENAME_COUNT):
            session.require_success("create", path=f"/s0/f{index}")
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")

        # The abandoned history. Shard 2 fails before it has retired its last decision.
        session = Session(cluster)
        for index in range(40):
            session.require_success("create", path=f"/s0/lost{index}")
        if not IS_CONTROL:
            cluster.inject_fault("drop query-resolved --count 100000", "all", shard=2)
        session.require_success("rename", path="/s0/lost0", to="/s2/lost0")
        time.sleep(3)
        for shard in (2, 0):
            cluster.inject_fault("kill", "all", shard=shard)
        run_shell(f"mv {copy}/*.disk {disks}")
        cluster.inject_fault("power-on", "all")
        time.sleep(2)
        cluster.run_command(ACCEPT_COMMAND)

        # The new history. Shard 1 commits the renames, and its decisions are delayed.
        cluster.inject_fault("drop decision --count 100000", "all", shard=1)
        session = Session(cluster, timeout_s=60)
        for index in range(RENAME_COUNT):
            session.send_request("rename", path=f"/s0/f{index}", to=f"/s1/f{index}")
        require(wait_until(lambda: count_in_doubt(cluster) == RENAME_COUNT, 10), "the renames are not in doubt")
        restart_shard_2(cluster)
        cluster.inject_fault("restore-network", "all", shard=1)
        replies = [session.read_reply() for _ in range(RENAME_COUNT)]
        assert all(reply["ok"] for reply in replies), replies

        session = Session(cluster)
        split = [index for index in range(RENAME_COUNT) if session.execute_request("stat", path=f"/s0/f{index}")["ok"]]
        for index in split:
            for path in (f"/s0/f{index}", f"/s1/f{index}"):
                reply = session.require_success("stat", path=path)
                print_event(path, "has id", reply["id"], "and link count", reply["link_count"])
        print_event(len(split), "confirmed renames have left their source")
        return split


run_reproducer(shows_bug)
