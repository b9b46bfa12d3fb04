# Bug: LOSS-69
# Guest: it needs the NFS server and client of the kernel
# Seconds: 60
# Cores: 2
"""With the data directory on NFS, a new lock does not revalidate a file that stays open, so locked updates are lost.

Two mounts each keep one descriptor of a counter. In turns, never at once, each locks the file, reads the counter, writes its
successor, calls `fsync` and unlocks. The NFS options are the defaults.

Expected: the counter is 10, as it is when the same calls run directly on the two NFS mounts. With --control each turn opens and
closes the file.
"""

import fcntl
import os
import time

from public_helpers import read_object, start_nfs_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

TURN_COUNT = 10


def increment_in_turns(paths):
    """Returns the values that the turns have read."""
    write_file(paths[0], b"0000")
    descriptors, values = [None, None], []
    for turn in range(TURN_COUNT):
        index = turn % 2
        descriptor = descriptors[index] = descriptors[index] or os.open(paths[index], os.O_RDWR)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        values.append(int(os.pread(descriptor, 4, 0)))
        os.pwrite(descriptor, b"%04d" % (values[-1] + 1), 0)
        os.fsync(descriptor)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
        if IS_CONTROL:
            descriptors[index] = os.close(descriptor)
        # The server's times then differ between turns, and each RELEASE has arrived.
        time.sleep(0.3)
    return values


def main():
    with start_nfs_mounts() as (export, nfs_mounts, directories):
        direct_values = increment_in_turns([f"{nfs_mount}/direct" for nfs_mount in nfs_mounts])
        print(f"directly on NFS, the turns read {direct_values}")
        assert direct_values == list(range(TURN_COUNT))
        paths = [f"{directory}/counter" for directory in directories]
        print(f"on the mounts, the turns read {increment_in_turns(paths)}")
        counter = int(read_object(export, paths[0]))
        print(f"after {TURN_COUNT} locked and fsynced increments, the counter is {counter}")
        return counter != TURN_COUNT


run_reproducer(main)
