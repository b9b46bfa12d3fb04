"""A workload and a check for `crash-test`, with writes of 512 bytes that meet inside a sector.

`write` appends record N to a log, flushes it, and writes slot N of a table: after the flush, or before it if ORDER is
`table-first`. INTERFACE is `pwrite`, `aio` or `io_uring`. `check` requires a record for every slot.
"""
import ctypes
import mmap
import os
import struct
import sys

SLOT_COUNT, SLOT_BYTES = 4, 512
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}[os.uname().machine]
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
LIBC = ctypes.CDLL(None, use_errno=True)
BUFFER = mmap.mmap(-1, SLOT_BYTES)
BUFFER[:] = b"T" * SLOT_BYTES
BUFFER_ADDRESS = ctypes.addressof(ctypes.c_char.from_buffer(BUFFER))


def call_kernel(*arguments):
    result = LIBC.syscall(*(ctypes.c_long(value) if isinstance(value, int) else value for value in arguments))
    assert result >= 0, os.strerror(ctypes.get_errno())
    return result


def write_with_aio(descriptor, offset):
    context, event = ctypes.c_ulong(), ctypes.create_string_buffer(32)
    call_kernel(SYS_IO_SETUP, 1, ctypes.byref(context))
    request = ctypes.create_string_buffer(struct.pack("16xHhIQQq16x", 1, 0, descriptor, BUFFER_ADDRESS, SLOT_BYTES, offset))
    call_kernel(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.pointer(request)))
    call_kernel(SYS_IO_GETEVENTS, context, 1, 1, event, 0)
    return struct.unpack_from("q", event, 16)[0]


def write_with_io_uring(descriptor, offset):
    parameters = ctypes.create_string_buffer(120)
    ring = call_kernel(SYS_IO_URING_SETUP, 1, parameters)
    tail_offset, completions_offset = (struct.unpack_from("I", parameters, position)[0] for position in (44, 100))
    queues, entries = mmap.mmap(ring, completions_offset + 32), mmap.mmap(ring, 64, offset=0x10000000)
    struct.pack_into("BBHiQQI", entries, 0, 23, 0, 0, descriptor, offset, BUFFER_ADDRESS, SLOT_BYTES)
    struct.pack_into("I", queues, tail_offset, 1)
    call_kernel(SYS_IO_URING_ENTER, ring, 1, 1, 1, 0, 0)
    return struct.unpack_from("i", queues, completions_offset + 8)[0]


def write_with_pwrite(descriptor, offset):
    return os.pwrite(descriptor, BUFFER, offset)


def write_slots(table_path, log_path):
    write = {"pwrite": write_with_pwrite, "aio": write_with_aio, "io_uring": write_with_io_uring}[os.environ["INTERFACE"]]
    table, log = os.open(table_path, os.O_WRONLY | os.O_DIRECT), os.open(log_path, os.O_WRONLY)
    for index in range(SLOT_COUNT):
        # Only a slot in the middle is early, so that the violation needs a state between two adjacent writes.
        is_early = os.environ["ORDER"] == "table-first" and index == 1
        if is_early:
            assert write(table, index * SLOT_BYTES) == SLOT_BYTES
        os.pwrite(log, b"L", index)
        os.fsync(log)
        if not is_early:
            assert write(table, index * SLOT_BYTES) == SLOT_BYTES
    os.fsync(table)


def check_slots(table_path, log_path):
    with open(table_path, "rb") as table_file, open(log_path, "rb") as log_file:
        table, log = table_file.read(SLOT_COUNT * SLOT_BYTES), log_file.read(SLOT_COUNT)
    slots = [index for index in range(SLOT_COUNT) if table[index * SLOT_BYTES] and not log[index]]
    sys.exit(f"slots without a record: {slots}" if slots else 0)


if __name__ == "__main__":
    {"write": write_slots, "check": check_slots}[sys.argv[1]](*sys.argv[2:])
