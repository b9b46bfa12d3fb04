# Bug: LOSS-70
# Guest: it needs the NFS server and client of the kernel
# Seconds: 60
# Cores: 2
"""With the data directory on NFS, a write restores the old contents of its whole page, and so undoes another mount's fsynced write.

Two mounts each lock their own 8 bytes of a file, and read them. Then one after the other writes into its range, and calls `fsync`.
The NFS options are the defaults.

Expected: the file has both writes, as it has when the same calls run directly on the two NFS mounts. With --control the ranges are
1 MiB apart.
"""

import fcntl
import os
import struct

from public_helpers import read_file, read_object, start_nfs_mounts, write_file
from reproducer import IS_CONTROL, run_reproducer

RANGE_BYTES = 8
OFFSETS = (0, 1 << 20 if IS_CONTROL else RANGE_BYTES)
EXPECTED = b"AAAA....BBBB...."


def write_ranges(paths):
    write_file(paths[0], b"." * (OFFSETS[1] + RANGE_BYTES))
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    for descriptor, offset in zip(descriptors, OFFSETS):
        fcntl.fcntl(descriptor, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, offset, RANGE_BYTES, 0))
        assert os.pread(descriptor, RANGE_BYTES, offset) == b"." * RANGE_BYTES
    for descriptor, offset, data in zip(descriptors, OFFSETS, (b"AAAA", b"BBBB")):
        os.pwrite(descriptor, data, offset)
        os.fsync(descriptor)
    for descriptor in descriptors:
        os.close(descriptor)


def extract_ranges(contents):
    return b"".join(contents[offset : offset + RANGE_BYTES] for offset in OFFSETS)


def main():
    with start_nfs_mounts() as (export, nfs_mounts, directories):
        write_ranges([f"{nfs_mount}/direct" for nfs_mount in nfs_mounts])
        assert extract_ranges(read_file(f"{export}/direct")) == EXPECTED, "NFS itself has lost a write"
        paths = [f"{directory}/file" for directory in directories]
        write_ranges(paths)
        contents = extract_ranges(read_object(export, paths[0]))
        print(f"expected {EXPECTED}, got {contents}")
        return contents != EXPECTED


run_reproducer(main)
