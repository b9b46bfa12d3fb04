# Bug: HANG-56
# Expected failure: the listing of a healthy directory failed
# Seconds: 20
# Cores: 0.5
"""A shard whose flushes stall while it is idle still answers fetches, so the first call locks a healthy shard.

Long after the stall of shard 1 began, an rmdir of /s0/remote, whose inode is there, times out. Its first fetch is lost,
so it is older than 50 ms when it is prepared. Expected (S32): it takes no lock, and /s0 stays listable.
With --control shard 1 has a mutation to save before the rmdir.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(shard_count=2) as cluster:
        cluster.run_command("fs mkdir /s0/remote --shard 1")
        time.sleep(2)
        cluster.inject_fault("stall-flush", shard=1)
        if IS_CONTROL:
            cluster.run_command("fs --timeout 1 create /s1/file", check=False)
        time.sleep(3)
        cluster.inject_fault("drop fetch --count 1", shard=0)
        removal = cluster.run_command("fs --timeout 2 rmdir /s0/remote", check=False)
        require(removal.returncode, "the rmdir did not need shard 1")
        listing = cluster.run_command("fs --timeout 10 ls /s0", check=False)
        if listing.returncode:
            print(f"the listing of a healthy directory failed: {listing.stderr.strip()}")
        return listing.returncode


run_reproducer(detect_bug)
