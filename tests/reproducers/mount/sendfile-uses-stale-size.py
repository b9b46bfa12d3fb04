# Bug: WRONG-14
# Expected failure: two sendfile calls returned \[0,
# Seconds: 5
# Cores: 1
"""sendfile reports the end of a file that another client has extended, while read returns its zeros.

A file is open on the first mount. The second mount extends it to 8,192 bytes, and that call returns. No calls
overlap.
Expected: sendfile copies 8,192 bytes. With the bug: it returns 0, also when repeated. docs/client.md does not list
this limit.
--control: the file is extended before the open.
"""

import os
import tempfile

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
        results = [try_call(os.sendfile, output.fileno(), descriptor, 0, SIZE_BYTES) for _ in range(2)]
        print(f"two sendfile calls returned {results}; pread returned {len(os.pread(descriptor, SIZE_BYTES, 0))}")
        return int(0 in results)


run_reproducer(main)
