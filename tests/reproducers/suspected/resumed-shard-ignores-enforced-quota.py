# Bug: WRONG-102
# Expected failure: the quota is listed as enforced and exceeded: True
# Seconds: 25
# Cores: 1
"""`cluster resume --accept-data-loss` of shard 1 loses its copy of a quota. Shard 0, which stores the quota, loses
nothing.

Expected: while `quota show` lists the quota as enforced, creates beyond its 10 inodes fail with `EDQUOT`, also
after the `fsck --repair` that the manual prescribes. With --control shard 1 restarts with all its disks.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

INODE_LIMIT = 10


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults", is_quiet=True)
    cluster.run_command("fs mkdir -m 777 --shard 1 /s1", is_quiet=True)
    cluster.stop_third_replica(1)
    cluster.run_command(f"quota set --user 1000 --inodes {INODE_LIMIT}")
    cluster.restart_shard(1) if IS_CONTROL else cluster.resume_from_third_replica(1)
    cluster.inject_fault("power-on", 1, "all")
    time.sleep(5)
    cluster.run_command("fsck --repair", False)
    is_listed = "enforced" in cluster.run_command("quota show", False).stdout.split()
    caller = {"uid": 1000, "gid": 1000, "groups": []}
    requests = [{"op": "create", "path": f"/s1/file{index}", "caller": caller} for index in range(200)]
    created_count = sum(reply["ok"] for reply in cluster.run_batch(requests, check=False))
    print_event(f"{created_count} of {len(requests)} creates succeeded, with a limit of {INODE_LIMIT}")
    cluster.run_command("quota show", False)
    is_exceeded = is_listed and created_count > INODE_LIMIT
    print_event(f"the quota is listed as enforced and exceeded: {is_exceeded}")
    return is_exceeded


run_reproducer(main)
