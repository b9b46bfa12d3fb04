# Bug: LOSS-76
# Seconds: 25
# Cores: 1
"""Files are written, synced and backed up. `cluster resume --accept-data-loss` then loses their inodes, while a mount
runs.

Nobody has unlinked them, and the operator restores the backup to get them back. Expected: the restored files have their
contents. With --control the shard restarts with all its disks.
"""

import os
import time

from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

CONTENTS = {f"file{index}": f"contents-{index:04}".encode() for index in range(20)}


def main():
    cluster, data_directory = Cluster(), os.path.abspath("data")
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    os.mkdir(data_directory)
    mountpoint = cluster.start_mount("original", f"--data-directory {data_directory}")
    cluster.stop_third_replica(0)
    for name, content in CONTENTS.items():
        with open(mountpoint / name, "wb", buffering=0) as file:
            file.write(content)
            os.fsync(file.fileno())
    cluster.run_command("cluster backup backup")
    cluster.restart_shard(0) if IS_CONTROL else cluster.resume_from_third_replica(0)
    time.sleep(6)
    cluster.run_command(f"data collect {data_directory}")
    cluster.stop_processes()

    restored = Cluster("restored")
    restored.run_command("cluster restore backup", is_quiet=True)
    restored.run_command(f"data adopt {data_directory}")
    mountpoint = restored.start_mount("new", f"--data-directory {data_directory}")
    lost_count = sum(try_call((mountpoint / name).read_bytes) != content for name, content in CONTENTS.items())
    print_event(f"{lost_count} of {len(CONTENTS)} backed-up files have lost their contents")
    return lost_count > 0


run_reproducer(main)
