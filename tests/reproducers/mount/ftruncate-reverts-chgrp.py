# Bug: LOSS-15
# Race: the chgrp must come between two steps of an ftruncate
# Seconds: 10
# Cores: 2
"""An ftruncate on a mount undoes another client's acknowledged change of the file's group.

User 1000 creates a file with mode 0444 and extends it through its writable descriptor, as `cp` of a read-only file
does. Root changes the group on a second mount. Nobody else changes the group, so it must stay as root set it.
--control: the file has mode 0644.
"""

import os
import time

from mount_support import Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer, wait_until

ROUND_COUNT = 100


def extend_file(directory):
    os.chdir(directory)
    set_user(1000)
    descriptor = os.open("file", os.O_CREAT | os.O_WRONLY, 0o644 if IS_CONTROL else 0o444)
    for size in range(1, 1_000_000):
        os.ftruncate(descriptor, size)


def main():
    with Cluster() as cluster:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        pid = cluster.start_child(lambda: extend_file(f"{first_mount}/s0"))
        path, lost_count = f"{second_mount}/s0/file", 0
        assert wait_until(lambda: os.path.exists(path) and os.stat(path).st_size > 0, 10)
        for gid in range(2001, 2001 + ROUND_COUNT):
            os.chown(path, -1, gid)
            time.sleep(0.05)
            stored_gid = cluster.get_attributes("/s0/file")["gid"]
            if stored_gid != gid:
                lost_count += 1
                if lost_count <= 3:
                    print(f"chgrp {gid} succeeded, but `fs stat` then reports gid {stored_gid}")
        assert cluster.poll_child(pid) is None, "the ftruncate loop ended"
        print(f"{lost_count} of {ROUND_COUNT} acknowledged group changes were undone")
        return int(lost_count > 0)


run_reproducer(main)
