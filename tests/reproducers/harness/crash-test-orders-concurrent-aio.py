# Bug: VERDICT-48
# Seconds: 10
# Cores: 1
"""`crash-test` passed programs that do not wait for an AIO write, and said that it checked all states.

Default: one io_submit has a record and its commit mark under O_DSYNC, so a drive can persist the mark alone.
With --fsync: the program calls fdatasync and acknowledges before io_getevents, so the flush need not cover the record.
The disk completed each command before it accepted the next. Expected: `violation` or `inconclusive`.
With --control the same two writes are pending without O_DSYNC, and the same check fails. --ext4 uses a file.
"""

import ctypes
import mmap
import os
import pathlib
import struct
import sys

from aio_support import IO_GETEVENTS, IO_SETUP, IO_SUBMIT, IOCB_CMD_PWRITE, LIBC, write_batch

IS_CONTROL, MARK_OFFSET = "--control" in sys.argv, 1 << 19


def write_record():
    block = mmap.mmap(-1, 4096)
    block.write(b"x" * 4096)
    is_fsync_variant = "--fsync" in sys.argv and not IS_CONTROL
    descriptor = os.open("disk", os.O_WRONLY | os.O_DIRECT | (0 if IS_CONTROL or is_fsync_variant else os.O_DSYNC))
    if not is_fsync_variant:
        return write_batch(descriptor, [(block, 0), (block, MARK_OFFSET)])
    context, count = ctypes.c_ulong(0), ctypes.c_long(1)
    assert LIBC.syscall(IO_SETUP, 1, ctypes.byref(context)) == 0
    fields = (0, 0, 0, IOCB_CMD_PWRITE, 0, descriptor, ctypes.addressof(ctypes.c_char.from_buffer(block)), 4096, 0, 0, 0, 0)
    request = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", *fields), 64)
    assert LIBC.syscall(IO_SUBMIT, context, count, (ctypes.c_void_p * 1)(ctypes.addressof(request))) == 1
    os.fdatasync(descriptor)
    print("saved", flush=True)
    assert LIBC.syscall(IO_GETEVENTS, context, count, count, ctypes.create_string_buffer(32), None) == 1


def shows_bug(_workspace):
    command = f"python3 {os.path.abspath(__file__)}"
    pathlib.Path("test.toml").write_text(
        ('filesystem = "ext4"\n' if "--ext4" in sys.argv else 'filesystem = "raw"\nsize_mib = 1\n')
        + f'setup = "head -c 1048576 /dev/zero > disk"\ncheck = "{command} check"\n'
        + f'workload = "{command} workload {" ".join(sys.argv[1:])}"\n'
    )
    result = run_flushline("crash-test", "test.toml", "--output", "test")
    print(result.stdout[-1200:], "crash-test: exit code", result.returncode)
    assert result.returncode in (0, 1, 3)
    return result.returncode == 0


if "workload" in sys.argv:
    write_record()
elif "check" in sys.argv:
    data = pathlib.Path("disk").read_bytes()
    is_committed = data[MARK_OFFSET] or pathlib.Path(os.environ["FLUSHLINE_ACKNOWLEDGED"]).read_text()
    sys.exit("a committed record is missing" if is_committed and not data[0] else 0)
else:
    from harness_support import run_flushline, run_in_workspace

    run_in_workspace(shows_bug)
