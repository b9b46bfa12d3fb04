# Bug: SECURITY-52
# Race: the ACL is saved, and another thread asks for it, within 10 ms after that thread's getattr
# Seconds: 10
# Cores: 2
"""A user truncates a file in a call that begins after another client has denied it access by the file's first ACL.

Other processes have seen the file without an ACL. Their request for the ACL must not leave an outdated `ENODATA`
in the kernel's cache, which all processes share. They use `fstat` and `fgetxattr`, which send the same requests as a permission check.
Expected (client.md, `flushline mount`): the call sees the completed change, and gives `EACCES`.
With --control the other processes omit the `fgetxattr`.
"""

import os
import struct
import time
from functools import partial

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, READER_COUNT, ACCESS = 100, 3, "system.posix_acl_access"
ENTRIES = [(0x01, 6, -1), (0x02, 0, 1001), (0x04, 6, -1), (0x10, 6, -1), (0x20, 6, -1)]
ACL = list(struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES))


def read_acl(name, ready_pipe, start_pipe):
    set_user(1002)
    descriptor = os.open(name, os.O_RDONLY)
    os.fstat(descriptor)
    os.write(ready_pipe, b"x")
    os.read(start_pipe, 1)
    time.sleep(0.0002)
    if not IS_CONTROL:
        try_call(os.getxattr, descriptor, ACCESS)


def truncate_file(name, ready_pipe, start_pipe):
    set_user(1001)
    os.write(ready_pipe, b"x")
    os.read(start_pipe, 1)
    return int(any(try_call(os.truncate, name, 0) is None for _ in range(4)))


def detect_bug():
    with Cluster(replica_count=1, disk="file") as cluster:
        os.mkdir(data_directory := f"{cluster.directory}/data", 0o700)
        os.chdir(f"{cluster.start_mount(f'--data-directory {data_directory}')}/s0")
        execute_request, count = cluster.start_batch(), 0
        (ready_reader, ready_writer), (start_reader, start_writer) = os.pipe(), os.pipe()
        for name in map(str, range(FILE_COUNT)):
            with open(name, "w") as file:
                file.write("data")
            assert execute_request("setattr", path=f"/s0/{name}", mode="666")["ok"]
            functions = [truncate_file] + [read_acl] * READER_COUNT
            pids = [cluster.start_child(partial(function, name, ready_writer, start_reader)) for function in functions]
            for _ in pids:
                os.read(ready_reader, 1)
            assert execute_request("setxattr", path=f"/s0/{name}", name=ACCESS, value=ACL)["ok"]
            os.stat(name)
            os.write(start_writer, bytes(len(pids)))
            exit_codes = list(map(cluster.wait_for_child, pids))
            assert max(exit_codes) < 2
            count += exit_codes[0]
        print(f"truncations that began after the revocation and succeeded: {count} of {FILE_COUNT}")
        return count


run_reproducer(detect_bug)
