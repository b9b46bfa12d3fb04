# Bug: HANG-105
# Seconds: 30
# Cores: 2
"""Once open files have used up the descriptors of a mount with a data directory, it never works again.

Two processes of one user together open more files than the mount's descriptor limit, write to each in turn, and exit.
Calls above the limit may fail. After the exit, the mount must serve other users again, and report the size of each
write that succeeded. Instead a report needs one further descriptor, and a file keeps its own until it is reported.

The control opens half as many files as the limit.
"""

import collections
import errno
import json
import multiprocessing
import os
import resource
import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from size_helpers import Cluster

DESCRIPTOR_LIMIT = int(os.environ.get("DESCRIPTOR_LIMIT", "2048"))
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", "2"))
FILES_PER_WRITER = int(DESCRIPTOR_LIMIT * (0.5 if IS_CONTROL else 1.2)) // WRITER_COUNT
RECOVERY_TIMEOUT_S = 15


def set_user(uid):
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)


def write_files(directory, barrier, results):
    set_user(1000)
    os.mkdir(directory)
    descriptors = [os.open(f"{directory}/{index}", os.O_CREAT | os.O_WRONLY) for index in range(FILES_PER_WRITER)]
    barrier.wait()
    outcomes, deadline = collections.Counter(), time.monotonic() + 5
    while time.monotonic() < deadline:
        for descriptor in descriptors:
            try:
                os.write(descriptor, b"x")
                outcomes["ok"] += 1
            except OSError as error:
                outcomes[errno.errorcode[error.errno]] += 1
    results.put(outcomes)


def write_new_file(path):
    set_user(2000)
    try:
        with open(path, "w") as file:
            file.write("x")
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def write_as_other_user(path):
    with multiprocessing.Pool(1) as pool:
        return pool.apply(write_new_file, [path])


def shows_bug():
    with Cluster() as cluster:
        resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
        mount = cluster.start_mount(f"--data-directory {cluster.data_directory}")
        barrier, results = multiprocessing.Barrier(WRITER_COUNT), multiprocessing.Queue()
        arguments = [(f"{mount}/s0/{index}", barrier, results) for index in range(WRITER_COUNT)]
        writers = [multiprocessing.Process(target=write_files, args=it) for it in arguments]
        for writer in writers:
            writer.start()
        outcomes = sum((results.get(timeout=120) for _ in writers), collections.Counter())
        for writer in writers:
            writer.join()

        def get_saved_bytes():
            lines = cluster.run_command("export /s0").stdout.splitlines()
            return sum(record.get("size", 0) for record in map(json.loads, lines) if record["kind"] == "file")

        wait_until(lambda: get_saved_bytes() >= outcomes["ok"], RECOVERY_TIMEOUT_S, 1)
        saved_bytes, result = get_saved_bytes(), write_as_other_user(f"{mount}/s0/other")
        descriptor_count = len(os.listdir(f"/proc/{cluster.mounts[mount].pid}/fd"))
        print(f"writes of 1 byte: {dict(outcomes)}; the sizes in the namespace add up to {saved_bytes}")
        print(f"after the exit the mount has {descriptor_count} descriptors; another user's new file: {result}")
        if saved_bytes < outcomes["ok"] or result != "ok":
            print("the mount has not recovered")
        return saved_bytes < outcomes["ok"] or result != "ok"


run_reproducer(shows_bug)
