# Bug: LOSS-91
# Seconds: 45
# Cores: 1
"""A shard on older copies has reported its rollback and is restarted four times. Two replicas are then rebuilt from
snapshots of the copies.

The operator puts the current disks back one at a time, as in LOSS-55. Expected: every saved file exists, because
nobody has accepted a loss. With --control no replica is rebuilt.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, create_files, print_event, start_cluster

FILE_COUNT = 1


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("fs mkdir --shard 0 /saved")
        # The shard's history must exceed its retained log of 16 MiB.
        assert not create_files(Session(cluster), range(2500)), "a create failed"
        time.sleep(4)
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create " + " ".join(f"/saved/{index}" for index in range(FILE_COUNT)))
        cluster.inject_fault("kill", "all")
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        cluster.inject_fault("power-on", "all")
        require(
            wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20),
            "shard 0 reports no rollback",
        )
        # The restarts give the copies a later term, and a higher LSN, than the current disks have.
        for _ in range(4):
            cluster.inject_fault("kill", "all")
            cluster.inject_fault("power-on", "all")
            time.sleep(1.5)
        for replica in [] if IS_CONTROL else [1, 2]:
            cluster.inject_fault("kill", replica)
            run_shell(
                f"truncate -s 0 {disks}/s0r{replica}.disk; truncate -r {disks}/s0r0.disk {disks}/s0r{replica}.disk"
            )
            cluster.inject_fault("power-on", replica)
            time.sleep(3)
        print_event(cluster.format_status())

        for replica in range(3):
            cluster.inject_fault("kill", replica)
            run_shell(f"mv {current}/s0r{replica}.disk {disks}")
            time.sleep(1)
            cluster.inject_fault("power-on", replica)
            time.sleep(4)
            print_event(cluster.format_status())
        if "accept-rollback" in cluster.format_status():
            # Every current disk is in place, so the status leaves no other step.
            cluster.run_command("cluster accept-rollback --shard 0 --accept-data-loss")
        names = cluster.run_command("fs ls /saved").stdout.split()
        print_event(f"{len(names)} of {FILE_COUNT} saved files exist")
        return len(names) != FILE_COUNT


run_reproducer(main)
