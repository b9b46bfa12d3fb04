# Bug: HANG-114
# Seconds: 50
# Cores: 2
"""A resume has left dangling names. No client changes anything, but a mount lists the tree with `find`.

Expected: `fsck` reports the damage with exit code 1, and `fsck --repair` corrects it, because the namespace
does not change. With --control the mount has `--no-leases`.
"""

import subprocess
import time

from reproducer import IS_CONTROL, require, run_reproducer
from suspected_helpers import Cluster, print_event

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 80000, 3


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults", is_quiet=True)
    requests = [{"op": "mkdir", "path": path, "shard": 0} for path in ("/tree", "/home")]
    requests += [{"op": "mkdir", "path": f"/tree/d{index}", "shard": 0} for index in range(DIRECTORY_COUNT)]
    for index in range(DIRECTORY_COUNT):
        requests += [{"op": "create", "path": f"/tree/d{index}/f{number}"} for number in range(FILES_PER_DIRECTORY)]
    cluster.run_batch(requests, "--concurrency 512 --no-leases")
    cluster.stop_third_replica(1)
    cluster.run_batch([{"op": "mkdir", "path": "/home/lost", "shard": 1}], "--no-leases")
    cluster.resume_from_third_replica(1)
    cluster.inject_fault("power-on", 1, "all")
    time.sleep(3)
    mountpoint = cluster.start_mount("mount", "--no-leases" * IS_CONTROL)
    reader = subprocess.Popen(["find", mountpoint / "tree", "-ls"], stdout=subprocess.DEVNULL)
    time.sleep(2)
    exit_codes = [cluster.run_command(f"fsck --timeout 8 {option}", False).returncode for option in ("", "--repair")]
    require(exit_codes != [1, 0] or reader.poll() is None, "`find` has ended")
    print_event(f"exit codes {exit_codes}; fsck gives no verdict: {3 in exit_codes}")
    return 3 in exit_codes


run_reproducer(main)
