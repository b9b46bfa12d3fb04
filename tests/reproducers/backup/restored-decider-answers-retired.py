# Bug: LOSS-51
# Seconds: 30
# Cores: 1
"""A deciding shard that has detected its rollback answers `Retired` for a transaction that its current disks committed.

A rename has the participants 0 (replaced inode), 1 (source) and 2 (target, deciding). Shard 1 fails before it learns the commit.
Shard 2 then starts on an older copy, which asks shard 0 about an earlier decision and so learns a bound above the rename.
It answers the vote of shard 1 with `Retired`, and shard 1 aborts. With the current disks back, the file has both names.
With `--control` the copy has no unretired decision.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster


def move_disks(source, destination):
    run_shell(f"mkdir -p {destination}; mv {source}/s2r*.disk {destination}")


def count_in_doubt(cluster, shard):
    return max(replica.get("in_doubt_count") or 0 for replica in cluster.get_status(shard)["replicas"])


def shows_bug():
    with start_cluster("--shards 3 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        session = Session(cluster, concurrency=1)
        for shard in range(3):
            session.require_success("mkdir", path=f"/s{shard}", shard=shard)
        for path in ("/s0/replaced", "/s0/earlier", "/s1/old"):
            session.require_success("create", path=path)
        session.require_success("rename", path="/s0/replaced", to="/s2/new")
        time.sleep(3)

        # The copy is made within a second of a cross-shard operation. The fault only removes that race.
        if not IS_CONTROL:
            cluster.inject_fault("drop query-resolved --count 100000", "all", shard=2)
        session.require_success("rename", path="/s0/earlier", to="/s2/earlier")
        time.sleep(4)
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy}; cp --sparse=always {disks}/s2r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create /s2/later")

        # Shard 1 fails after its vote, and before it learns the decision.
        cluster.inject_fault("drop decision --count 100000", "all", shard=2)
        session = Session(cluster, concurrency=1)
        session.send_request("rename", path="/s1/old", to="/s2/new")
        time.sleep(2)
        counts = [count_in_doubt(cluster, shard) for shard in range(3)]
        require(counts == [1, 1, 0], f"the shards have {counts} transactions in doubt")
        cluster.inject_fault("kill", "all", shard=1)
        session.kill_process()
        cluster.inject_fault("restore-network", "all", shard=2)
        # Shard 2 repeats its dropped decision to a new leader.
        cluster.run_command(f"cluster transfer-leader --shard 0 --replica {(cluster.get_status(0)['leader'] + 1) % 3}")
        require(wait_until(lambda: not count_in_doubt(cluster, 0), 20), "shard 0 has not learned the decision")

        cluster.inject_fault("kill", "all", shard=2)
        move_disks(disks, current)
        move_disks(copy, disks)
        for shard in (2, 1):
            cluster.inject_fault("power-on", "all", shard=shard)
        require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "no rollback")
        time.sleep(6)
        print_event(cluster.format_status())
        cluster.inject_fault("kill", "all", shard=2)
        move_disks(disks, copy)
        move_disks(current, disks)
        cluster.inject_fault("power-on", "all", shard=2)
        assert wait_until(lambda: cluster.is_healthy(2) and not count_in_doubt(cluster, 1), 30), cluster.format_status()

        session = Session(cluster, concurrency=1)
        session.require_success("stat", path="/s2/later")
        replies = {path: session.execute_request("stat", path=path) for path in ("/s1/old", "/s2/new")}
        names = {path: (reply["id"], reply["link_count"]) for path, reply in replies.items() if reply["ok"]}
        print_event("names, with id and link count:", names)
        print_event("fsck:", cluster.run_command("fsck", False).stdout)
        return list(names) != ["/s2/new"]


run_reproducer(shows_bug)
