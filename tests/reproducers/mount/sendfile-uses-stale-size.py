# Bug: WRONG-14
# Expected failure: FIONREAD gave 0
# Seconds: 5
# Cores: 1
"""sendfile and FIONREAD report the end of a file that another client has extended, while read returns its zeros.

A file is open on the first mount. The second mount extends it to 8,192 bytes, and that call returns. No calls
overlap.
Expected: both give 8,192 bytes. With the bug: they give 0, also when repeated. Some kernels have fixed sendfile, so
the expected failure is that of FIONREAD.
--control: the file is extended before the open.
"""

import fcntl
import os
import sys
import tempfile
import termios

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

SIZE_BYTES = 8192


def main():
    with Cluster() as cluster, tempfile.TemporaryFile() as output:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        os.mknod(f"{second_mount}/s0/file")
        if IS_CONTROL:
            os.truncate(f"{second_mount}/s0/file", SIZE_BYTES)
        descriptor = os.open(f"{first_mount}/s0/file", os.O_RDONLY)
        os.truncate(f"{second_mount}/s0/file", SIZE_BYTES)
        byte_count = int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)
        print(f"FIONREAD gave {byte_count}")
        results = [try_call(os.sendfile, output.fileno(), descriptor, 0, SIZE_BYTES) for _ in range(2)]
        print(f"two sendfile calls returned {results}; pread returned {len(os.pread(descriptor, SIZE_BYTES, 0))}")
        return int(0 in (byte_count, *results))


run_reproducer(main)
