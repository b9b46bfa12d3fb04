"""Executes one JSON array of a function name and its arguments per line, and prints its result.

The audit cannot hold these descriptors itself: each command that it starts would close a copy, and
so wait for the mount, possibly before it has ended the fault that stops the mount's shard.
"""

import fcntl
import json
import os
import sys


def read_file(descriptor: int) -> str:
    return os.pread(descriptor, os.fstat(descriptor).st_size, 0).decode()


def try_lock(descriptor: int, function_name: str, operation: int) -> bool:
    try:
        getattr(fcntl, function_name)(descriptor, operation | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


FUNCTIONS = {
    "open": lambda path: os.open(path, os.O_RDWR | os.O_CREAT),
    "close": os.close,
    "read": read_file,
    "write": lambda descriptor, text, offset: os.pwrite(descriptor, text.encode(), offset),
    "truncate": os.ftruncate,
    "unlink": os.unlink,
    "try_lock": lambda descriptor, name: try_lock(descriptor, name, fcntl.LOCK_EX),
    "unlock": lambda descriptor, name: getattr(fcntl, name)(descriptor, fcntl.LOCK_UN),
}

for line in sys.stdin:
    name, *arguments = json.loads(line)
    try:
        print(json.dumps({"value": FUNCTIONS[name](*arguments)}), flush=True)
    except OSError as error:
        print(json.dumps({"error": str(error)}), flush=True)
