# Bug: LOSS-76
# Expected failure: [1-9][0-9]* of 20 synced files give EIO
# Seconds: 15
# Cores: 1
"""A cluster starts on an older copy of all its disks, and a mount starts, which reads and writes nothing. The operator
then puts the current disks back. No command has had `--accept-data-loss`, and nobody has unlinked a file.

Expected: the files have their contents, or the objects remain somewhere below the data directory. With
--control no mount runs on the copy.
"""

import contextlib
import os
import pathlib
import time

from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer, run_shell
from suspected_helpers import Cluster, print_event

CONTENTS = {f"file{index}": f"contents-{index:04}".encode() for index in range(20)}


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
        with contextlib.suppress(AssertionError):  # A mount may refuse the data directory.
            cluster.start_mount("second", option)
    time.sleep(5)
    cluster.stop_processes()

    run_shell("mv current/* cluster/disks")
    cluster.run_command("cluster up")
    mountpoint = cluster.start_mount("third", option)
    stored_contents = {path.read_bytes() for path in pathlib.Path("data").rglob("*") if path.is_file()}
    lost_names = [name for name, content in CONTENTS.items() if content not in stored_contents]
    failure_count = sum(try_call((mountpoint / name).read_bytes) == "EIO" for name in lost_names)
    print_event(
        f"{len(os.listdir(mountpoint))} names exist, and {failure_count} of {len(CONTENTS)} synced files give EIO"
    )
    return bool(lost_names)


run_reproducer(main)
