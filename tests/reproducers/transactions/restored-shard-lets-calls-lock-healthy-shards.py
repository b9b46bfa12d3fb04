# Bug: HANG-56
# Seconds: 20
# Cores: 0.5
"""A shard that refuses everything after a restore still answers fetches and pings, so new calls lock healthy shards.

Shard 1 was restored from an older copy and awaits `accept-rollback`. Long after that, an rmdir of /s0/remote, whose
inode is on shard 1, times out. Its first fetch is lost, so it is older than 50 ms when it is prepared.
Expected (S32): it takes no lock, and /s0 stays listable.
With --control shard 1 is powered off instead.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def detect_bug():
    with Cluster(shard_count=2) as cluster:
        cluster.run_command("fs mkdir /s0/remote --shard 1")
        if IS_CONTROL:
            cluster.inject_fault("power-off", shard=1)
        else:
            time.sleep(2)
            cluster.inject_fault("save-disk", shard=1)
            for index in range(10):
                cluster.run_command(f"fs mkdir /s0/later{index} --shard 1")
            time.sleep(2)
            cluster.inject_fault("power-off", shard=1)
            cluster.inject_fault("power-on --disk old", shard=1)
            is_detected = wait_until(
                lambda: "restored" in cluster.run_command("cluster status", check=False).stdout, 10
            )
            require(is_detected, "the restore was not detected")
        time.sleep(3)
        cluster.run_command("fs --timeout 5 ls /s0")
        cluster.inject_fault("drop fetch --count 1", shard=0)
        removal = cluster.run_command("fs --timeout 2 rmdir /s0/remote", check=False)
        assert removal.returncode, "the rmdir did not need shard 1"
        listing = cluster.run_command("fs --timeout 10 ls /s0", check=False)
        if listing.returncode:
            print(cluster.run_command("cluster status", check=False).stdout)
            print(f"the listing of a healthy directory failed: {listing.stderr.strip()}")
        return listing.returncode


run_reproducer(detect_bug)
