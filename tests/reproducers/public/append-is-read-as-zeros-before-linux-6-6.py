# Bug: WRONG-88
# Guest: it needs a kernel before Linux 6.6
# Seconds: 60
# Cores: 2
"""Before Linux 6.6, a reader gets zeros instead of the bytes that its own mount has appended, as in `tail -f` of a log.

A writer keeps a file open with `O_APPEND`. A reader on the same mount reads the first line. The writer appends a second one and calls
`fsync`, and the reader continues. Later kernels drop the cached page by themselves.

Expected: the reader gets the second line. With --control the writer has no `O_APPEND`.
"""

import os
import re

from public_helpers import start_data_mounts
from reproducer import IS_CONTROL, require, run_reproducer


def main():
    release = os.uname().release
    with start_data_mounts(1) as (_, (mount,)):
        path = f"{mount}/s0/log"
        writer = os.open(path, os.O_WRONLY | os.O_CREAT | (0 if IS_CONTROL else os.O_APPEND))
        os.write(writer, b"first\n")
        reader = os.open(path, os.O_RDONLY)
        assert os.read(reader, 100) == b"first\n"
        expected = b"second\n"
        os.write(writer, expected)
        os.fsync(writer)
        if (contents := os.read(reader, 100)) != expected:
            print(f"on Linux {release}, expected {expected}, got {contents}")
            return True
    version = tuple(map(int, re.match(r"(\d+)\.(\d+)", release).groups()))
    require(IS_CONTROL or version < (6, 6), f"Linux {release} drops the page by itself")
    return False


run_reproducer(main)
