# Bug: OTHER-1
# Race: the closes must arrive faster than the shard saves them
# Seconds: 105
# Cores: 2
"""When a job with many open descriptors exits, the mount drops closes, and the job's files are never reclaimed. No
fault is injected.

20 processes each hold 16,000 descriptors of 200 files, and end together. The files are then removed, while a log
file stays open.
Expected: the inode count falls by 200. With the bug: it does not, because closes that fail with QueueFull are not
repeated.
--control: the processes end one after another.
"""

import os
import resource
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

PROCESS_COUNT, THREAD_COUNT, OPENS_PER_THREAD, FILE_COUNT, RECLAIM_TIMEOUT_S = 20, 8, 2000, 200, 70
STALL_TIMEOUT_S = 30


def hold_files(ready_pipe):
    def open_files(_):
        for index in range(OPENS_PER_THREAD):
            os.open(str(index % FILE_COUNT), os.O_RDONLY)

    list(ThreadPoolExecutor(THREAD_COUNT).map(open_files, range(THREAD_COUNT)))
    os.write(ready_pipe, b"x")
    signal.pause()


def wait_for_opens(pids, read_pipe):
    """Fails if no process has opened a file for `STALL_TIMEOUT_S`."""
    ready_count, descriptor_count = 0, 0
    while ready_count < len(pids):
        if select.select([read_pipe], [], [], STALL_TIMEOUT_S)[0]:
            ready_count += len(os.read(read_pipe, len(pids)))
        else:
            previous_count = descriptor_count
            descriptor_count = sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids)
            assert descriptor_count > previous_count, f"the opens stopped at {descriptor_count} descriptors"


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(disk="file") as cluster:
        os.chdir(f"{cluster.start_mount()}/s0")
        os.open("log", os.O_CREAT | os.O_WRONLY)
        expected_count, (read_pipe, ready_pipe) = cluster.get_inode_count(), os.pipe()
        for index in range(FILE_COUNT):
            os.mknod(str(index))
        pids = [cluster.start_child(lambda: hold_files(ready_pipe)) for _ in range(PROCESS_COUNT)]
        wait_for_opens(pids, read_pipe)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
            time.sleep(0.7 * IS_CONTROL)
        for pid in pids:
            cluster.wait_for_child(pid)
        time.sleep(8)
        for index in range(FILE_COUNT):
            os.unlink(str(index))
        start = time.monotonic()
        is_reclaimed = wait_until(lambda: cluster.get_inode_count() == expected_count, RECLAIM_TIMEOUT_S, 1)
        print(
            f"{time.monotonic() - start:.0f} s after the removal: {cluster.get_inode_count()} inodes, expected {expected_count}"
        )
        return int(not is_reclaimed)


run_reproducer(main)
