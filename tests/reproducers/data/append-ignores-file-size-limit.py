# Bug: WRONG-84
# Seconds: 2
# Cores: 0.5
"""An append that RLIMIT_FSIZE (`ulimit -f`) shortens stores all its bytes, also those that it reports as not written.

Expected: the file has as many bytes as `write` has returned. With --control the descriptor has no O_APPEND.
"""

import os
import resource

from data_helpers import read_file, start_data_mounts
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts(1) as (_, (mount,)):
        path, limits = f"{mount}/s0/log", resource.getrlimit(resource.RLIMIT_FSIZE)
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND))
        resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
        written_count = os.write(descriptor, b"x" * 500_000)
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        os.close(descriptor)
        size = len(read_file(path))
        print(f"write returned {written_count}, and the file has {size} bytes")
        return size != written_count


run_reproducer(main)
