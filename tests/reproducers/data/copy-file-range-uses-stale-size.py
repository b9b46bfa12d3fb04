# Bug: WRONG-96
# Expected failure: copy_file_range returned 0
# Seconds: 2
# Cores: 0.5
"""`copy_file_range` reports the end of an open file that another mount has extended, synced and closed.

Expected: it copies the new bytes, which `read` gives. With --control a lock precedes the call.
"""

import fcntl
import os

from data_helpers import start_data_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

CONTENTS = b"contents"


def main():
    with start_data_mounts() as (_, (reader, writer)):
        source, target = (os.open(f"{reader}/s0/{name}", os.O_RDWR | os.O_CREAT) for name in ("file", "copy"))
        write_file(f"{writer}/s0/file", CONTENTS)
        if IS_CONTROL:
            fcntl.flock(source, fcntl.LOCK_SH)
        byte_count = os.copy_file_range(source, target, len(CONTENTS), 0, 0)
        assert os.pread(source, len(CONTENTS), 0) == CONTENTS
    print(f"copy_file_range returned {byte_count}")
    return byte_count != len(CONTENTS)


run_reproducer(main)
