# Bug: WRONG-126
# Expected failure: [1-9] readers got SIGBUS
# Race: the kernel must ignore both a getattr's reply and the refresh of its size
# Seconds: 8
# Cores: 2
"""One mount appends to a file, which is never truncated. Three processes on another mount map the size that `fstat`
returns, and read the last byte.

Expected: each read gives `x`. With --control the appends end before the readers start.
"""

import mmap
import os
import signal
import time

from data_helpers import start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, READER_COUNT, RECORD = 5, 3, b"x" * 3000


def main():
    with start_data_mounts() as (cluster, (writer_mount, reader_mount)):
        write_file(f"{writer_mount}/s0/log", RECORD * 100)
        deadline = time.monotonic() + DURATION_S

        def read_last_bytes():
            descriptor = os.open(f"{reader_mount}/s0/log", os.O_RDONLY)
            while time.monotonic() < deadline:
                # With length 0, Python calls `fstat` once and maps that size.
                with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
                    assert mapping[-1:] == b"x"

        pids = [cluster.start_child(read_last_bytes) for _ in range(READER_COUNT)]
        with open(f"{writer_mount}/s0/log", "ab", buffering=0) as log:
            while time.monotonic() < deadline and not IS_CONTROL:
                log.write(RECORD)
                time.sleep(0.002)
        exit_codes = [cluster.wait_for_child(pid) for pid in pids]
        print(f"{exit_codes.count(-signal.SIGBUS)} readers got SIGBUS: {exit_codes}")
        return any(exit_codes)


run_reproducer(main)
