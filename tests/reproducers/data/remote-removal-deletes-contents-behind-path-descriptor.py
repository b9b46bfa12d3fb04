# Bug: WRONG-95
# Expected failure: gave 'EIO'
# Seconds: 8
# Cores: 0.5
"""An `O_PATH` descriptor refers to a file, which another mount removes.

Expected: a read through the descriptor gives the old contents. With --control the descriptor is `O_RDONLY`.
"""

import os
import time

from data_helpers import read_file, start_data_mounts, write_file
from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts() as (_, (first, second)):
        write_file(f"{first}/s0/file", b"old")
        descriptor = os.open(f"{first}/s0/file", os.O_RDONLY if IS_CONTROL else os.O_PATH)
        os.unlink(f"{second}/s0/file")
        time.sleep(5)
        result = try_call(read_file, f"/proc/self/fd/{descriptor}")
        print(f"a read through the descriptor gave {result!r}")
        return result != b"old"


run_reproducer(main)
