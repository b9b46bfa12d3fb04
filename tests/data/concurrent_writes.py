"""A workload and a check for `crash-test`, with two asynchronous writes for each acknowledged record.

INTERFACE is `aio` or `io_uring`. If ORDER is `flush-first`, the flush does not wait for the writes.
With SPLIT_SECTOR, the two writes are long and meet inside a sector, like the parts of one write.
"""
import ctypes
import mmap
import os
import struct
import sys

from adjacent_writes import (
    SYS_IO_GETEVENTS,
    SYS_IO_SETUP,
    SYS_IO_SUBMIT,
    SYS_IO_URING_ENTER,
    SYS_IO_URING_SETUP,
    call_kernel,
)

SPLITS_SECTOR = "SPLIT_SECTOR" in os.environ
RECORD_COUNT, BLOCK_BYTES = (2, 66048) if SPLITS_SECTOR else (24, 4096)
BUFFER = mmap.mmap(-1, BLOCK_BYTES)
BUFFER[:] = b"R" * BLOCK_BYTES
BUFFER_ADDRESS = ctypes.addressof(ctypes.c_char.from_buffer(BUFFER))


def submit_with_aio(descriptor, offsets):
    """Returns the function that waits for the writes."""
    context, count = ctypes.c_ulong(), len(offsets)
    call_kernel(SYS_IO_SETUP, count, ctypes.byref(context))
    fields = [struct.pack("16xHhIQQq16x", 1, 0, descriptor, BUFFER_ADDRESS, BLOCK_BYTES, offset) for offset in offsets]
    requests = [ctypes.create_string_buffer(request) for request in fields]
    call_kernel(SYS_IO_SUBMIT, context, count, (ctypes.c_void_p * count)(*map(ctypes.addressof, requests)))
    return lambda: call_kernel(SYS_IO_GETEVENTS, context, count, count, ctypes.create_string_buffer(32 * count), 0)


def submit_with_io_uring(descriptor, offsets):
    parameters, count = ctypes.create_string_buffer(120), len(offsets)
    ring = call_kernel(SYS_IO_URING_SETUP, count, parameters)
    tail_offset, array_offset = (struct.unpack_from("I", parameters, position)[0] for position in (44, 64))
    queues, entries = mmap.mmap(ring, array_offset + 4 * count), mmap.mmap(ring, 64 * count, offset=0x10000000)
    for index, offset in enumerate(offsets):
        struct.pack_into("BBHiQQI", entries, 64 * index, 23, 0, 0, descriptor, offset, BUFFER_ADDRESS, BLOCK_BYTES)
        struct.pack_into("I", queues, array_offset + 4 * index, index)
    struct.pack_into("I", queues, tail_offset, count)
    call_kernel(SYS_IO_URING_ENTER, ring, count, 0, 0, 0, 0)
    return lambda: call_kernel(SYS_IO_URING_ENTER, ring, 0, count, 1, 0, 0)


def list_offsets(record):
    if SPLITS_SECTOR:
        return [2 * record * BLOCK_BYTES, (2 * record + 1) * BLOCK_BYTES]
    return [record * BLOCK_BYTES, (2 * RECORD_COUNT + record) * BLOCK_BYTES]


def write_and_flush(submit_writes, descriptor, offsets):
    steps = [submit_writes(descriptor, offsets), lambda: os.fdatasync(descriptor)]
    for step in reversed(steps) if os.environ["ORDER"] == "flush-first" else steps:
        step()


def write_records():
    submit_writes = {"aio": submit_with_aio, "io_uring": submit_with_io_uring}[os.environ["INTERFACE"]]
    descriptor = os.open("disk", os.O_WRONLY | os.O_DIRECT)
    for record in range(RECORD_COUNT):
        write_and_flush(submit_writes, descriptor, list_offsets(record))
        print(record)


def check_records():
    with open("disk", "rb") as disk, open(os.environ["FLUSHLINE_ACKNOWLEDGED"]) as records:
        data = disk.read()
        sys.exit(not all(data[offset + BLOCK_BYTES // 2] for record in records for offset in list_offsets(int(record))))


if __name__ == "__main__":
    {"write": write_records, "check": check_records}[sys.argv[1]]()
