"""Holders of file locks, and a data directory whose system calls are slow."""

import contextlib
import ctypes
import fcntl
import glob
import os
import pathlib
import subprocess

from data_helpers import read_file
from mount_support import LIBC
from reproducer import wait_until

PUNCH_HOLE_AND_KEEP_SIZE = 3
NEW_CONTENTS = b"new holder"


def open_locked(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    return descriptor


def punch_hole(descriptor):
    LIBC.fallocate(descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(0), ctypes.c_long(len(NEW_CONTENTS)))


def write_as_next_holder(path, lock_path):
    lock = open_locked(lock_path)
    with open(path, "r+b", buffering=0) as file:
        file.write(NEW_CONTENTS)
        os.fsync(file.fileno())
    os.close(lock)


def has_lost_new_contents(path):
    contents = read_file(path)
    print(f"the next holder wrote {NEW_CONTENTS}, and the file has {contents}", flush=True)
    return contents != NEW_CONTENTS


@contextlib.contextmanager
def delay_fallocate(mount, delay_s):
    """Each `fallocate` of `mount` begins `delay_s` late. Yields a function that waits until one is delayed, and
    returns once that has ended."""
    log_path = pathlib.Path(f"{mount}.trace")
    options = f"-f -e trace=fallocate -e inject=fallocate:delay_enter={delay_s}s -o {log_path} -p {mount.process.pid}"
    tracer = subprocess.Popen(["strace", "-qq", *options.split()])

    def is_traced():
        statuses = glob.glob(f"/proc/{mount.process.pid}/task/*/status")
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return all(f"TracerPid:\t{tracer.pid}\n" in pathlib.Path(path).read_text() for path in statuses)

    def wait_for_text(text, timeout_s):
        assert wait_until(lambda: text in log_path.read_text(), timeout_s), f"the trace lacks {text!r}"

    try:
        assert wait_until(is_traced, 20), "strace has not attached"
        yield lambda: wait_for_text("fallocate(", 20)
        wait_for_text("(DELAYED)", delay_s + 20)
    finally:
        tracer.terminate()
        tracer.wait()
