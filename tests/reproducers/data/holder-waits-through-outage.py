# Bug: LOSS-75
# Seconds: 65
# Cores: 0.5
"""The shard of a locked file is paused for longer than a mount trusts its handles. The holder writes 12 s after the
start of the pause.

Expected: the write does not reach the object during the pause, since an operator might have evicted the holder by
then. It succeeds afterwards, and the lock stays. With --control the shard runs.
"""

import fcntl
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from data_helpers import read_file, start_data_mounts
from lock_support import open_locked
from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts(options="--timeout 90") as (cluster, (first, second)), ThreadPoolExecutor() as executor:
        holder = open_locked(f"{first}/s0/file")
        os.pwrite(holder, b"first", 0)
        os.fsync(holder)
        # The kernel then sends no other request before the next write.
        os.fstat(holder)
        os.pwrite(holder, b"first", 0)
        (object_path,) = glob.glob(f"{cluster.data_directory}/objects/*/*")
        if not IS_CONTROL:
            cluster.inject_fault("pause", 0)
            time.sleep(12)
        write = executor.submit(try_call, os.pwrite, holder, b"later", 0)
        has_written_early = False
        if not IS_CONTROL:
            time.sleep(40)
            has_written_early = read_file(object_path) != b"first"
            cluster.inject_fault("resume", 0)
        print(f"the write gave {write.result()}; it reached the object without a confirmation: {has_written_early}")
        contender = os.open(f"{second}/s0/file", os.O_RDWR)
        assert try_call(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB) == "EAGAIN"
        fcntl.flock(holder, fcntl.LOCK_UN)
        return has_written_early or write.result() != 5 or os.pread(contender, 9, 0) != b"later"


run_reproducer(main)
