# Bug: LOSS-67
# Seconds: 8
# Cores: 4
"""While a process opens a file, `pwritev2(RWF_APPEND)` on its mount overwrites the records that another mount has appended.

Expected: the file has each record. With --control no process opens the file meanwhile.
"""

import os

from data_helpers import read_file, start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

RECORD_COUNT = 10_000


def main():
    with start_data_mounts() as (cluster, mounts):
        paths = [f"{mount}/s0/log" for mount in mounts]
        write_file(paths[0], b"")

        def append_records(index):
            descriptor = os.open(paths[index], os.O_WRONLY)
            for number in range(RECORD_COUNT):
                assert os.pwritev(descriptor, [b"%d %07d\n" % (index, number)], 0, os.RWF_APPEND) == 10
            os.fsync(descriptor)

        def open_repeatedly():
            while True:
                os.close(os.open(paths[0], os.O_RDONLY))

        if not IS_CONTROL:
            cluster.start_child(open_repeatedly)
        pids = [cluster.start_child(lambda: append_records(index)) for index in range(2)]
        assert {cluster.wait_for_child(pid) for pid in pids} == {0}
        lost_count = 2 * RECORD_COUNT - len(set(read_file(paths[1]).splitlines()))
        print(f"{lost_count} of {2 * RECORD_COUNT} appended records are lost")
        return lost_count


run_reproducer(main)
