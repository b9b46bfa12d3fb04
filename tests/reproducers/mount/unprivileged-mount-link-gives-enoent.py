# Bug: WRONG-35
# Race: a getattr reply with a new size must come between an unlink and the kernel's decrement of the link count
# Seconds: 25
# Cores: 3
"""On a mount without CAP_DAC_READ_SEARCH, as any user's is, `link` of a file that always exists gives ENOENT.

Processes link and unlink the file, others call fstat, and a second mount changes its size. A reply with a new size
bypasses the fix of WRONG-9.
--control: the size does not change.
"""

import itertools
import multiprocessing
import os
import time

from mount_support import LIBC, Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH = 24, 2
DURATION_S, LINKER_COUNT, READER_COUNT = 20, 3, 3


def repeat_link(path, new_path, deadline, counts):
    while time.monotonic() < deadline:
        result = try_call(os.link, path, new_path)
        assert result in (None, "ENOENT"), f"link gave {result}"
        with counts.get_lock():
            counts[result is not None] += 1
        if result is None:
            os.unlink(new_path)


def repeat_fstat(path):
    descriptor = os.open(path, os.O_RDONLY)
    while True:
        os.fstat(descriptor)


def repeat_ftruncate(path):
    descriptor = os.open(path, os.O_WRONLY)
    for size in itertools.count():
        os.ftruncate(descriptor, 0 if IS_CONTROL else size)


def main():
    with Cluster() as cluster:
        assert LIBC.prctl(PR_CAPBSET_DROP, CAP_DAC_READ_SEARCH, 0, 0, 0) == 0, "prctl failed"
        mount, remote_mount = cluster.start_mount(), cluster.start_mount()
        path, counts = f"{mount}/s0/file", multiprocessing.Array("i", 2)
        os.mknod(path)
        cluster.start_child(lambda: repeat_ftruncate(f"{remote_mount}/s0/file"))
        for _ in range(READER_COUNT):
            cluster.start_child(lambda: repeat_fstat(path))
        deadline, pids = time.monotonic() + DURATION_S, []
        for index in range(LINKER_COUNT):
            os.mkdir(f"{mount}/s0/{index}")
            new_path = f"{mount}/s0/{index}/link"
            pids.append(cluster.start_child(lambda new_path=new_path: repeat_link(path, new_path, deadline, counts)))
        assert not any(cluster.wait_for_child(pid) for pid in pids), "a child failed"
        print(f"{counts[1]} of {sum(counts)} links failed with ENOENT")
        return counts[1] > 0


run_reproducer(main)
