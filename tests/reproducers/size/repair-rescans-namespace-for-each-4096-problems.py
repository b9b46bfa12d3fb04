# Bug: OTHER-91
# Expected failure: the repair took \d+ times as long
# Seconds: 100
# Cores: 4
"""`fsck --repair` scans the whole namespace twice for every 4,096 problems, while the cluster must stay idle.

Shard 0 has FILE_COUNT intact files. Shard 1 is resumed from a replica that lacks its last LOST_COUNT directories, whose
names are on shard 0. The repair must take a few scans of the namespace, like that of a few problems. Instead its
time is the product of the number of problems and the size of the namespace.

The control loses 1,000 directories.
"""

import json
import os
import time

from reproducer import IS_CONTROL, require, run_reproducer
from size_helpers import Cluster, resume_from_third_replica, stop_third_replica

FILE_COUNT = int(os.environ.get("FILE_COUNT", "1_000_000"))
LOST_COUNT = 1000 if IS_CONTROL else int(os.environ.get("LOST_COUNT", "50_000"))
MAX_RATIO = 8


def measure_command(cluster, command):
    start = time.monotonic()
    return cluster.run_command(command, check=False).returncode, time.monotonic() - start


def shows_bug():
    with Cluster(2) as cluster:
        cluster.run_command(f"bench create --keep --count {FILE_COUNT} --outstanding 4000")
        stop_third_replica(cluster, 1)
        requests = [json.dumps({"op": "mkdir", "path": f"/s0/{index}", "shard": 1}) + "\n" for index in range(LOST_COUNT)]
        cluster.run_command("fs batch --concurrency 512 --no-leases", input="".join(requests))
        time.sleep(2)
        resume_from_third_replica(cluster, 1)

        exit_code, check_s = measure_command(cluster, "fsck")
        require(exit_code == 1, f"fsck exited with {exit_code}")
        exit_code, repair_s = measure_command(cluster, "fsck --repair")
        assert exit_code == 0, f"fsck --repair exited with {exit_code}"
        print(f"{FILE_COUNT} files, {LOST_COUNT} lost directories: fsck {check_s:.1f} s, fsck --repair {repair_s:.1f} s")
        if repair_s > MAX_RATIO * check_s:
            print(f"the repair took {repair_s / check_s:.0f} times as long as the check")
        return repair_s > MAX_RATIO * check_s


run_reproducer(shows_bug)
