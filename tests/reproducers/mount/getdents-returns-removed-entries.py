# Bug: OTHER-9
# Seconds: 10
# Cores: 1
"""A getdents call returns entries that another client had removed before the call began. The mount causes it, not the
kernel.

A reader takes the first 32 KiB of a directory of 1,000 files. Another client removes all files and creates one that
sorts last.
Expected: later getdents calls return no removed name. With the bug: they return about 600, and miss the new one.
--control: the first getdents follows the changes.
"""

import ctypes
import os
import re

from mount_support import LIBC, Cluster
from reproducer import IS_CONTROL, run_reproducer


def read_entries(descriptor):
    buffer = ctypes.create_string_buffer(32 << 10)
    byte_count = LIBC.getdents64(descriptor, buffer, len(buffer))
    assert byte_count >= 0, "getdents64 failed"
    return re.findall(rb"(?:old|renewed)-\d+", buffer.raw[:byte_count])


def main():
    with Cluster() as cluster:
        mount, execute_request = cluster.start_mount(), cluster.start_batch()
        paths = [f"/s0/old-{index:056}" for index in range(1000)]
        assert all(execute_request("create", path=path)["ok"] for path in paths)
        descriptor = os.open(f"{mount}/s0", os.O_RDONLY)
        if not IS_CONTROL:
            assert read_entries(descriptor)
        assert all(execute_request("unlink", path=path)["ok"] for path in paths)
        assert execute_request("create", path="/s0/renewed-1")["ok"]
        names = []
        while entries := read_entries(descriptor):
            names += entries
        stale_count = sum(name.startswith(b"old") for name in names)
        print(
            f"later getdents calls returned {stale_count} removed names; the new name is listed: {b'renewed-1' in names}"
        )
        return int(stale_count > 0)


run_reproducer(main)
