"""Calls that change a file, and the contents that they can leave."""

import ctypes
import itertools
import mmap
import os
from dataclasses import dataclass

from mount_support import LIBC

PAGE_BYTES = 4096
# The second half of these sizes lets a mount keep cached pages across an `open`.
MAX_FILE_BYTES = 512 << 10
QUOTA_BYTES = 64 << 20
FALLOC_FL_KEEP_SIZE, FALLOC_FL_PUNCH_HOLE = 1, 2

APPENDS = ["append", "append-vector", "append-flag"]
REFUSED_KINDS = ["refused-truncate", "refused-allocate"]
KINDS = ["write", "write", "truncate", "truncate", "allocate", "punch", "map", *APPENDS, *REFUSED_KINDS]


def call_fallocate(descriptor, mode, offset, length):
    if LIBC.fallocate(descriptor, mode, ctypes.c_long(offset), ctypes.c_long(length)):
        raise OSError(ctypes.get_errno(), "fallocate")


@dataclass(frozen=True, repr=False)
class Change:
    kind: str
    offset: int
    data: bytes

    def __repr__(self):
        return f"{self.kind}({self.offset}, {len(self.data)})"

    def execute(self, descriptor, appender):
        """Both descriptors are of one file, and `appender` has `O_APPEND`."""
        kind, offset, data = self.kind, self.offset, self.data
        if kind == "write":
            assert os.pwrite(descriptor, data, offset) == len(data)
        elif kind == "append":
            assert os.write(appender, data) == len(data)
        elif kind == "append-vector":
            assert os.writev(appender, [data[index : index + 8] for index in range(0, len(data), 8)]) == len(data)
        elif kind == "append-flag":
            assert os.pwritev(descriptor, [data], 0, os.RWF_APPEND) == len(data)
        elif kind in ("truncate", "refused-truncate"):
            os.ftruncate(descriptor, offset if kind == "truncate" else 2 * QUOTA_BYTES)
        elif kind in ("allocate", "refused-allocate"):
            call_fallocate(descriptor, 0, offset if kind == "allocate" else 2 * QUOTA_BYTES, len(data))
        elif kind == "punch":
            call_fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, len(data))
        elif offset < os.fstat(descriptor).st_size:
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[offset : offset + len(data)] = data[: len(mapping) - offset]

    def apply(self, contents):
        """Returns the contents after the change."""
        kind, offset, data, end = self.kind, self.offset, self.data, self.offset + len(self.data)
        if kind in APPENDS:
            return contents + data
        if kind in REFUSED_KINDS:
            return contents
        if kind == "truncate":
            return contents[:offset].ljust(offset, b"\0")
        if kind == "allocate":
            return contents.ljust(end, b"\0")
        changed = contents[:offset].ljust(offset, b"\0") + (bytes(len(data)) if kind == "punch" else data) + contents[end:]
        return changed if kind == "write" else changed[: len(contents)]


def generate_change(generator, kinds, size, min_offset):
    """The change of a file of `size` keeps its first `min_offset` bytes. A write is within one page, and so atomic."""
    kind = generator.choice(kinds)
    offset = max(min_offset, generator.choice([0, size - 50, size, size + 50, generator.randrange(MAX_FILE_BYTES)]))
    max_length = PAGE_BYTES - offset % PAGE_BYTES if kind in ("write", "map") else PAGE_BYTES
    return Change(kind, offset, generator.randbytes(generator.randint(1, max_length)))


def list_possible_contents(contents, confirmed_changes, unconfirmed_changes):
    """The changes have overlapped, so they can have any order, and each unconfirmed one may have had no effect."""
    results = set()
    for count in range(len(unconfirmed_changes) + 1):
        for executed in itertools.combinations(unconfirmed_changes, count):
            for order in itertools.permutations([*confirmed_changes, *executed]):
                result = contents
                for change in order:
                    result = change.apply(result)
                results.add(result)
    return results
