"""Linux AIO through ctypes, for x86-64."""

import ctypes
import struct
import time

LIBC = ctypes.CDLL(None, use_errno=True)
IO_SETUP, IO_DESTROY, IO_GETEVENTS, IO_SUBMIT, IOCB_CMD_PWRITE = 206, 207, 208, 209, 1


def write_batch(descriptor, writes, interval_s=0, before_wait=None):
    """Submits each (memory view, disk offset) of `writes` in one io_submit, or one per `interval_s`, and waits for all."""
    context, count = ctypes.c_ulong(0), ctypes.c_long(len(writes))
    assert LIBC.syscall(IO_SETUP, len(writes), ctypes.byref(context)) == 0
    blocks = []
    for view, offset in writes:
        address = ctypes.addressof(ctypes.c_char.from_buffer(view))
        fields = (0, 0, 0, IOCB_CMD_PWRITE, 0, descriptor, address, len(view), offset, 0, 0, 0)
        blocks.append(ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", *fields), 64))
    for group in [[block] for block in blocks] if interval_s else [blocks]:
        pointers = (ctypes.c_void_p * len(group))(*map(ctypes.addressof, group))
        assert LIBC.syscall(IO_SUBMIT, context, ctypes.c_long(len(group)), pointers) == len(group)
        time.sleep(interval_s)
    if before_wait:
        before_wait()
    events = ctypes.create_string_buffer(32 * len(writes))
    assert LIBC.syscall(IO_GETEVENTS, context, count, count, events, None) == len(writes)
    assert sum(event[2] for event in struct.iter_unpack("QQqq", events.raw)) == sum(len(view) for view, _ in writes)
    LIBC.syscall(IO_DESTROY, context)
