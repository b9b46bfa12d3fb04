# Bug: HANG-85
# Seconds: 25
# Cores: 1
"""A shard that has detected its rollback resolves a prepare, and reports that entry to its grant witness with `GrantSaved`.

This is restored-shard-retires-decision.py with the roles of shards 1 and 2 exchanged. Once the current disks are back, as
operations.md advises, they report a false rollback, because the witness has seen an LSN of the copy.
`--control` never starts shard 0 on the copy.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster


def move_disks(source, destination):
    run_shell(f"mkdir -p {destination}; mv {source}/s0r*.disk {destination}")


def count_in_doubt(cluster):
    return max(replica.get("in_doubt_count") or 0 for replica in cluster.get_status(0)["replicas"])


def shows_bug():
    with start_cluster("--shards 3 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        for shard in range(3):
            cluster.run_command(f"fs mkdir --shard {shard} /s{shard}")
        cluster.run_command("fs create /s0/old")
        time.sleep(2)

        # Shard 1 fails after it has committed a rename, and before shard 0 learns the decision.
        cluster.inject_fault("drop decision --count 100000", "all", shard=1)
        session = Session(cluster, concurrency=1)
        session.send_request("rename", path="/s0/old", to="/s1/new")
        require(wait_until(lambda: cluster.run_command("fs stat /s1/new", False).returncode == 0, 10), "no commit")
        cluster.inject_fault("kill", "all", shard=1)
        session.kill_process()
        require(count_in_doubt(cluster) == 1, "the rename is not in doubt")

        # The disks of the stopped shard 0 are copied, and it then serves again.
        cluster.inject_fault("kill", "all")
        run_shell(f"mkdir {copy}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.inject_fault("power-on", "all")
        for index in range(20):
            cluster.run_command(f"fs create /s0/later{index}")
        cluster.run_command("fs mv /s0/later0 /s2/moved")
        time.sleep(3)

        cluster.inject_fault("kill", "all")
        cluster.inject_fault("restore-network", "all", shard=1)
        cluster.inject_fault("power-on", "all", shard=1)
        if not IS_CONTROL:
            move_disks(disks, current)
            move_disks(copy, disks)
            cluster.inject_fault("power-on", "all")
            require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "no rollback")
            time.sleep(5)
            print_event(cluster.format_status())
            cluster.inject_fault("kill", "all")
            move_disks(disks, copy)
            move_disks(current, disks)
        cluster.inject_fault("power-on", "all")
        has_false_rollback = not wait_until(lambda: cluster.is_healthy(0), 10)
        if has_false_rollback:
            print_event("on the current disks:", cluster.format_status())
            cluster.run_command("cluster accept-rollback --shard 0 --accept-data-loss")
        assert wait_until(lambda: cluster.is_healthy(0) and not count_in_doubt(cluster), 30), cluster.format_status()

        session = Session(cluster, concurrency=1)
        session.require_success("stat", path="/s0/later19")
        names = [path for path in ("/s0/old", "/s1/new") if session.execute_request("stat", path=path)["ok"]]
        print_event("the file has the names", names)
        print_event("fsck:", cluster.run_command("fsck", False).stdout)
        return has_false_rollback or names != ["/s1/new"]


run_reproducer(shows_bug)
