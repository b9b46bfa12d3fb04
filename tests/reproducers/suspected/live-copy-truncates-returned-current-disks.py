# Bug: LOSS-91
# Seconds: 15
# Cores: 1
"""As LOSS-55, but the copy is taken while the idle shard runs, as a snapshot of its volumes would be.

The shard on the copies reports its rollback, and the operator puts the current disks back one at a time.
Expected: every saved file exists, because nobody has accepted a loss. With --control the copy is of a stopped cluster.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

FILE_COUNT = 50


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("fs mkdir --shard 0 /saved")
        time.sleep(3)
        if IS_CONTROL:
            cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        if IS_CONTROL:
            cluster.run_command("cluster up --allow-faults")
        session = Session(cluster)
        for index in range(FILE_COUNT):
            session.require_success("create", path=f"/saved/{index}")
        session.kill_process()
        # No checkpoint follows the copy: it takes 4 MiB of log or 2 s without a mutation.
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        for replica in (0, 1):
            cluster.inject_fault("power-on", replica)
            cluster.inject_fault("drop vote-request --count 2", replica)
        cluster.inject_fault("power-on", 2)
        require(wait_until(lambda: "older copy" in cluster.format_status(), 20), "shard 0 reports no rollback")

        for replica in range(3):
            cluster.inject_fault("kill", replica)
            run_shell(f"mv {current}/s0r{replica}.disk {disks}")
            cluster.inject_fault("power-on", replica)
            time.sleep(2)
            print_event("flushed LSNs:", [status.get("flushed_lsn") for status in cluster.get_status()["replicas"]])
        if "accept-rollback" in cluster.format_status():
            # Every current disk is in place, so the status leaves no other step.
            cluster.run_command("cluster accept-rollback --shard 0 --accept-data-loss")
        names = cluster.run_command("fs ls /saved").stdout.split()
        print_event(f"{len(names)} of {FILE_COUNT} saved files exist")
        return len(names) != FILE_COUNT


run_reproducer(main)
