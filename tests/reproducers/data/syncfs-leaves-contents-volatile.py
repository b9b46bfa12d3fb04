# Bug: LOSS-96
# Expected failure: after syncfs and a power loss, the read gave (EIO|b'')
# Race: the kernel must lack FUSE_HAS_SYNCFS
# Seconds: 3
# Cores: 1
"""A kernel without `FUSE_HAS_SYNCFS` sends no request for `syncfs`, so the contents do not become durable.

Expected: after `syncfs` and a power loss of the data directory, the file has its contents. With --control the call is `fsync`.
"""

import os

from data_helpers import VolatileFilesystem, read_file, start_data_mounts
from mount_support import LIBC, try_call
from reproducer import IS_CONTROL, run_reproducer

CONTENTS = b"contents"


def main():
    filesystem = VolatileFilesystem()
    with start_data_mounts(1, data_directory=filesystem.path) as (cluster, (mount,)):
        descriptor = os.open(f"{mount}/s0/file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, CONTENTS)
        assert (LIBC.fsync if IS_CONTROL else LIBC.syncfs)(descriptor) == 0
        filesystem.cycle_power([mount])
        mount = cluster.start_mount(f"--data-directory {filesystem.path}")
        contents = try_call(read_file, f"{mount}/s0/file")
    print(f"after syncfs and a power loss, the read gave {contents}")
    return contents != CONTENTS


run_reproducer(main)
