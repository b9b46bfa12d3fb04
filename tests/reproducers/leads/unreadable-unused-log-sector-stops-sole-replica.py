# Bug: HANG-30
# Seconds: 20
# Cores: 0.5
"""A replica recovers every flushed entry. One sector that holds no data, 512 KiB past the log's end, is unreadable.

Expected: the sole replica starts and serves its file. With --control every sector is readable.
"""

from operator_support import Cluster, enable_read_errors, mark_bad_sector
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    enable_read_errors()
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("fs create /saved")
    if not IS_CONTROL:
        mark_bad_sector(cluster.get_disk_path(0, 0), 512 << 10)
    cluster.run_command("fsck")
    cluster.run_command("cluster down")
    if cluster.run_command("cluster up --timeout 8", False).returncode:
        for command in (
            "status",
            "resume --accept-data-loss --timeout 5",
            "discard-damage --shard 0 --accept-data-loss --timeout 5",
        ):
            cluster.run_command(f"cluster {command}", False)
    return cluster.run_command("fs --timeout 3 stat /saved", False).returncode


run_reproducer(run_scenario)
