# Bug: WRONG-16
# Race: a rename must come between the lookup and the call
# Seconds: 20
# Cores: 2
"""Calls on extended attributes of a name that always exists give ESTALE while writers replace its file by rename.

Three writers on a second mount each create a file, set an attribute on it, and rename it to `current`. Readers on
the first mount call getxattr, setxattr, listxattr, and fgetxattr after a successful open. Expected: all succeed. No
directory moves, and no fault is injected.
--control: the writers replace another name.
"""

import collections
import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, WRITER_COUNT = 15, 3


def repeat_call(label, function):
    results, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        result = try_call(function)
        results[result if isinstance(result, str) else "ok"] += 1
    print(f"{label}: {dict(results)}\n", end="")
    return int(set(results) != {"ok"})


def replace_file(temporary_path, path):
    os.mknod(temporary_path)
    os.setxattr(temporary_path, "user.a", b"1")
    os.rename(temporary_path, path)


def read_through_descriptor(path):
    with open(path) as file:
        os.getxattr(file.fileno(), "user.a")


def main():
    with Cluster() as cluster:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        path, target = f"{first_mount}/s0/current", f"{second_mount}/s0/{'other' if IS_CONTROL else 'current'}"
        replace_file(f"{path}.new", path)
        calls = {
            "getxattr": lambda: os.getxattr(path, "user.a"),
            "setxattr": lambda: os.setxattr(path, "user.b", b"1"),
            "listxattr": lambda: os.listxattr(path),
            "open and fgetxattr": lambda: read_through_descriptor(path),
        }
        for index in range(WRITER_COUNT):
            os.mkdir(f"{second_mount}/s0/{index}")
            calls[f"writer {index}"] = lambda index=index: replace_file(f"{second_mount}/s0/{index}/new", target)
        pids = [cluster.start_child(lambda: repeat_call(label, function)) for label, function in calls.items()]
        return max([cluster.wait_for_child(pid) for pid in pids])


run_reproducer(main)
