# Bug: LOSS-55
# Seconds: 20
# Cores: 1
"""A shard on older copies has detected its rollback. The operator puts the current disks back (O11), one replica at a time.

The copies' leader truncates the log of each returning disk to that disk's checkpoint, or to the copy. The sampled hashes find no
conflict, because the two histories share no term after the copy. Expected: every saved file exists, since nobody accepted
a loss. Lost vote requests make the first election on the copies fail.
With --control all current disks return at once. With --same-term no message is lost.
With --two-first the stopped shard gets two current disks, so that only one disk is old (S26), and later the third.
"""

import sys
import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

FILE_COUNT = 50


def get_leader_term(cluster):
    status = cluster.get_status()
    return status["leader"] is not None and status["replicas"][status["leader"]]["term"]


def wait_for_rollback(cluster):
    def find_term():
        return next((replica["term"] for replica in cluster.get_status()["replicas"] if replica.get("rollback")), None)

    return require(wait_until(find_term, 20), "shard 0 reports no rollback")


def shows_bug():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        session = Session(cluster)
        for index in range(FILE_COUNT):
            session.require_success("create", path=f"/f{index}")
        session.kill_process()
        current_term = get_leader_term(cluster)
        # No checkpoint follows the copy: it takes 4 MiB of log or 2 s without a mutation.
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}")

        run_shell(f"mv {copy}/* {disks}")
        for replica in (0, 1):
            cluster.inject_fault("power-on", replica)
            if "--same-term" not in sys.argv:
                cluster.inject_fault("drop vote-request --count 2", replica)
        cluster.inject_fault("power-on", 2)
        copy_term = wait_for_rollback(cluster)
        print_event(f"the copies have term {copy_term}, and the current disks term {current_term}")
        require(copy_term > current_term or "--same-term" in sys.argv, "the first election succeeded")

        steps = [("all", "[01]"), ("all", "2")] if "--two-first" in sys.argv else [(index, index) for index in range(3)]
        for replica, pattern in [("all", "*")] if IS_CONTROL else steps:
            cluster.inject_fault("kill", replica)
            run_shell(f"mv {current}/s0r{pattern}.disk {disks}")
            cluster.inject_fault("power-on", replica)
            time.sleep(2)
            print_event("flushed LSNs:", [status.get("flushed_lsn") for status in cluster.get_status()["replicas"]])
        print_event(cluster.format_status())
        if "accept-rollback" in cluster.format_status():
            # Every current disk is in place, so the status leaves no other step.
            cluster.run_command("cluster accept-rollback --shard 0 --accept-data-loss")
        names = cluster.run_command("fs ls /").stdout.split()
        print_event(f"{len(names)} of {FILE_COUNT} saved files exist")
        return len(names) != FILE_COUNT


run_reproducer(shows_bug)
