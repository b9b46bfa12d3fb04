# Bug: LOSS-13
# Seconds: 150
# Cores: 0.5
"""A file that is opened and unlinked after a pause of the mount is reclaimed while open, although the mount is never
silent again.

A busy mount has a file open on shard 1 and is stopped for 65 s, so shard 1 rightly evicts it. After it resumes, a
process creates, opens and unlinks a file on shard 0, and reads an extended attribute of it every second. Expected:
that file lives until it is closed, or its open fails.
--control: no file is open during the pause.
"""

import os
import signal
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

PAUSE_S, POLL_COUNT = 65, 80


def open_unlinked_file(path):
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR)
    os.setxattr(descriptor, "user.state", b"saved")
    os.unlink(path)
    return descriptor


def main():
    with Cluster(shard_count=2) as cluster:
        mount = cluster.start_mount()
        other = os.open(f"{mount}/s1/other", os.O_CREAT | os.O_RDWR)
        if IS_CONTROL:
            os.close(other)
        for _ in range(100):
            os.stat(f"{mount}/s0")
        mount.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        mount.process.send_signal(signal.SIGCONT)
        # Whichever call is pending when shard 1 answers reports the eviction.
        if (scratch := try_call(open_unlinked_file, f"{mount}/s0/first")) == "ESHUTDOWN":
            scratch = open_unlinked_file(f"{mount}/s0/second")
        assert isinstance(scratch, int), scratch
        start, previous_value = time.monotonic(), None
        for _ in range(POLL_COUNT):
            if (value := try_call(os.getxattr, scratch, "user.state")) != previous_value:
                print(f"{time.monotonic() - start:.0f} s after the open, fgetxattr gives {value}")
            previous_value = value
            time.sleep(1)
        return int(value != b"saved")


run_reproducer(main)
