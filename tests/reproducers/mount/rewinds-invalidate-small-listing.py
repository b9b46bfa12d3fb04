# Bug: OTHER-9
# Seconds: 10
# Cores: 2
"""A telldir position in a listing of 60 KiB becomes invalid after about 70 rewinds.

A reader polls a directory of 1,000 files with rewinddir, while one entry at its start is replaced between the polls.
Expected: seekdir to a saved position still continues at the same name. With the bug: readdir fails with EINVAL.
--control: the directory does not change.
"""

import ctypes
import errno
import os

from mount_support import LIBC, Cluster
from reproducer import IS_CONTROL, run_reproducer

DIRENT_NAME_OFFSET, FILE_COUNT, REWIND_COUNT = 19, 1000, 150
LIBC.opendir.restype = LIBC.readdir.restype = ctypes.c_void_p
LIBC.telldir.restype = ctypes.c_long


def read_name(stream):
    """Returns the next name, None at the end, or the name of an errno."""
    ctypes.set_errno(0)
    entry = LIBC.readdir(stream)
    return ctypes.string_at(entry + DIRENT_NAME_OFFSET) if entry else errno.errorcode.get(ctypes.get_errno())


def main():
    with Cluster() as cluster:
        directory = f"{cluster.start_mount()}/s0"
        for name in [f"output-{index:053}" for index in range(FILE_COUNT)] + ["active-0"]:
            os.mknod(f"{directory}/{name}")
        stream = ctypes.c_void_p(LIBC.opendir(directory.encode()))
        for _ in range(500):
            read_name(stream)
        position, expected = ctypes.c_long(LIBC.telldir(stream)), read_name(stream)
        for index in range(REWIND_COUNT):
            if not IS_CONTROL:
                os.rename(f"{directory}/active-{index}", f"{directory}/active-{index + 1}")
            LIBC.rewinddir(stream)
            read_name(stream)
            LIBC.seekdir(stream, position)
            if (actual := read_name(stream)) != expected:
                print(f"after {index + 1} rewinds, readdir at the saved position gives {actual}")
                return 1
        print(f"the position is valid after {REWIND_COUNT} rewinds")
        return 0


run_reproducer(main)
