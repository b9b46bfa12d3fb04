# Bug: OTHER-14
# Seconds: 10
# Cores: 0.5
"""`fsck --repair` recreates a lost stripe without its change count, so the directory's ctime is seconds in the future.

Shard 1 is restored from a copy that precedes the directory. Expected: the ctime is not in the future.
With --control nobody changes the directory's times before the loss.
"""

import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    run_shell("cp cluster/disks/s1r0.disk older.disk")
    cluster.run_command("cluster up")
    cluster.run_command("fs mkdir /d --shard 0 --stripes 2")
    cluster.run_batch([{"op": "create", "path": f"/d/f{index}"} for index in range(20)])
    if not IS_CONTROL:
        cluster.run_command("fs touch /d")
    cluster.run_command("cluster down")
    run_shell("mv older.disk cluster/disks/s1r0.disk")
    cluster.run_command("cluster up --timeout 3", check=False)
    cluster.run_command("cluster accept-rollback --shard 1 --accept-data-loss")
    wait_until(lambda: cluster.run_command("fsck --repair", check=False).returncode == 0, 10, 0.5)
    cluster.run_command("fsck")
    ctime_ns = int(cluster.run_batch([{"op": "stat", "path": "/d"}])[0]["ctime_ns"])
    lead_s = (ctime_ns - time.time_ns()) / 1e9
    print(f"the ctime is {lead_s:.2f} s ahead")
    return lead_s > 0


run_reproducer(run_scenario)
