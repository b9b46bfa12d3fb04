# Bug: WRONG-89
# Guest: it needs the NFS server and client of the kernel
# Seconds: 60
# Cores: 2
"""With the data directory on NFS, a file that another mount has written and closed fails with `EIO`.

Mount A reads an empty file, which has no object yet. Mount B writes it, and calls `fsync` and `close`. After 3 s, A opens and reads
it again. The NFS options are the defaults.

Expected: A reads B's bytes. With --control the NFS mounts have `lookupcache=positive`.
"""

import time

from mount_support import try_call
from public_helpers import read_file, start_nfs_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer, wait_until


def main():
    with start_nfs_mounts("lookupcache=positive" if IS_CONTROL else "") as (_, _, directories):
        path_a, path_b = (f"{directory}/file" for directory in directories)
        write_file(path_b, b"")
        assert read_file(path_a) == b""
        write_file(path_b, b"result")
        close_time = time.monotonic()
        time.sleep(3)
        contents = try_call(read_file, path_a)
        print(f"3 s after the other mount's fsync and close, the read gave {contents}")
        if wait_until(lambda: try_call(read_file, path_a) == b"result", 70, 0.5):
            print(f"the read succeeded {time.monotonic() - close_time:.0f} s after the close")
        return contents != b"result"


run_reproducer(main)
