# Bug: WRONG-88
# Seconds: 8
# Cores: 4
"""Processes that follow a log of another mount read zero bytes that nobody has written.

Expected: only the byte `x`. With --control there is one follower.
"""

import os
import time

from data_helpers import read_file, start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 6


def main():
    with start_data_mounts() as (cluster, (writer_mount, reader_mount)):
        write_file(f"{writer_mount}/s0/log", b"")
        deadline = time.monotonic() + DURATION_S

        def follow_log(output_path):
            descriptor, chunks = os.open(f"{reader_mount}/s0/log", os.O_RDONLY), []
            while time.monotonic() < deadline:
                chunks.append(os.read(descriptor, 65536))
            write_file(output_path, b"".join(chunks))

        output_paths = [f"{cluster.directory}/copy{index}" for index in range(1 if IS_CONTROL else 2)]
        pids = [cluster.start_child(lambda: follow_log(path)) for path in output_paths]
        with open(f"{writer_mount}/s0/log", "ab", buffering=0) as log:
            while time.monotonic() < deadline:
                log.write(b"x" * 37)
                time.sleep(0.0002)
        assert {cluster.wait_for_child(pid) for pid in pids} == {0}
        assert 0 not in read_file(f"{reader_mount}/s0/log")
        copies = b"".join(map(read_file, output_paths))
        print(f"followers read {copies.count(0)} zero bytes among {len(copies)}")
        return 0 in copies


run_reproducer(main)
