# Bug: LOSS-76
# Seconds: 20
# Cores: 1
"""A cluster starts on an older copy of all its disks, and a mount starts, which reads and writes nothing. The operator
then puts the current disks back. No command has had `--accept-data-loss`, and nobody has unlinked a file.

Expected: the files have their contents. With --control no mount runs on the copy.
"""

import glob
import os
import time

from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer, run_shell, wait_until
from suspected_helpers import Cluster, print_event

CONTENTS = {f"file{index}": f"contents-{index:04}".encode() for index in range(20)}


def has_collector_met_gap():
    return os.path.exists("data/changelog-gap") or len(glob.glob("data/objects/*/*")) < len(CONTENTS)


def main():
    cluster, option = Cluster(), f"--data-directory {os.path.abspath('data')}"
    os.mkdir("data")
    cluster.run_command("cluster up --shards 2 --capacity-gib 1", is_quiet=True)
    mountpoint = cluster.start_mount("first", option)
    cluster.run_command("cluster down", is_quiet=True)
    run_shell("cp -a --sparse=always cluster/disks copy")
    cluster.run_command("cluster up", is_quiet=True)
    for name, content in CONTENTS.items():
        with open(mountpoint / name, "wb", buffering=0) as file:
            file.write(content)
            os.fsync(file.fileno())
    cluster.stop_processes()

    run_shell("mkdir current; mv cluster/disks/* current; mv copy/* cluster/disks")
    cluster.run_command("cluster up")
    if not IS_CONTROL:
        cluster.start_mount("second", option)
        assert wait_until(has_collector_met_gap, 60), "the mount's collector has not read the gap"
    time.sleep(5)
    cluster.stop_processes()

    run_shell("mv current/* cluster/disks")
    cluster.run_command("cluster up")
    mountpoint = cluster.start_mount("third", option)
    lost_count = sum(try_call((mountpoint / name).read_bytes) != content for name, content in CONTENTS.items())
    print_event(f"{lost_count} of {len(CONTENTS)} synced files have lost their contents")
    return lost_count > 0


run_reproducer(main)
