# Bug: HANG-82
# Seconds: 40
# Cores: 1
"""Other shards and clients remember the term that a restored copy has reached, and ignore the leaders of the current disks.

Shard 1 is started four times on a copy, and reports its rollback. Its current disks are put back, as operations.md
advises. While the copy's last leader is down, shard 0 cannot find its leader. `--control` starts the copy only once.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster


def move_disks(source, destination):
    run_shell(f"mkdir -p {destination}; mv {source}/s1r*.disk {destination}")


def shows_bug():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        for shard in (0, 1):
            cluster.run_command(f"fs mkdir --shard {shard} /s{shard}")
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy}; cp --sparse=always {disks}/s1r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        for path in ("/s1/later", "/s0/file"):
            cluster.run_command(f"fs create {path}")
        time.sleep(1)
        old_session = Session(cluster, timeout_s=2, concurrency=1)
        old_session.require_success("stat", path="/s1/later")

        cluster.inject_fault("kill", "all", shard=1)
        move_disks(disks, current)
        move_disks(copy, disks)
        for _ in range(1 if IS_CONTROL else 4):
            cluster.inject_fault("power-on", "all", shard=1)
            require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "no rollback")
            # A request of shard 0 asks for the leader.
            cluster.run_command("fs mv --timeout 1 /s0/file /s1/file", False)
            old_session.execute_request("stat", path="/s1/later")
            leader = next(replica for replica in cluster.get_status(1)["replicas"] if replica["role"] == "leader")
            print_event(f"s1r{leader['index']} leads term {leader['term']} on the copy")
            cluster.inject_fault("kill", "all", shard=1)
        move_disks(disks, copy)
        move_disks(current, disks)
        cluster.inject_fault("power-on", "all", shard=1)
        assert wait_until(lambda: cluster.is_healthy(1), 30), cluster.format_status()
        cluster.run_command("fs stat /s1/later")

        cluster.inject_fault("kill", leader["index"], shard=1)
        assert wait_until(lambda: cluster.get_status(1)["leader"] is not None, 30), cluster.format_status()
        session = Session(cluster, timeout_s=20, concurrency=1)
        session.require_success("create", path="/s0/source")
        session.require_success("create", path="/s1/local")
        reply = session.execute_request("rename", path="/s0/source", to="/s1/target")
        print_event(cluster.format_status())
        print_event("the rename returned", reply)
        has_found_leader = wait_until(lambda: old_session.execute_request("stat", path="/s1/later")["ok"], 20)
        print_event("a client that has seen the copy finds the leader:", has_found_leader)
        return not reply["ok"] or not has_found_leader


run_reproducer(shows_bug)
