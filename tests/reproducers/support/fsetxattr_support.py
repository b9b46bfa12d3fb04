"""An fsetxattr, which holds the inode's lock during its getattr, after calls that leave work for that request."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster
from reproducer import IS_CONTROL

MAX_LATENCY_S = 3


def truncate_file(path, write_end, next_action):
    os.truncate(path, 4096)
    os.write(write_end, b".")
    next_action()


def use_cpu():
    while True:
        pass


def measure_latency(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return round(time.monotonic() - start_time, 2)


def is_fsetxattr_delayed(cluster, mount, next_action, has_chmod=True):
    """The process that truncates the file then calls `next_action`."""
    path, execute_request = f"{mount}/s0/file", cluster.start_batch()
    descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
    read_end, write_end = os.pipe()
    cluster.start_child(lambda: truncate_file(path, write_end, next_action))
    os.close(write_end)
    assert os.read(read_end, 1), "the truncation failed"
    if has_chmod:
        assert execute_request("setattr", path="/s0/file", mode="664")["ok"]
    call = ThreadPoolExecutor().submit(measure_latency, os.setxattr, descriptor, "user.name", b"value")
    time.sleep(0.2)
    stat_latency_s = measure_latency(os.stat, path)
    print(f"fsetxattr took {call.result()} s, and a concurrent stat {stat_latency_s} s")
    return call.result() > MAX_LATENCY_S


def is_delayed_by_relocation(wrapper):
    """`wrapper` runs the mount."""
    with Cluster(disk="file") as cluster:
        mount = cluster.start_mount(wrapper=wrapper)
        os.makedirs(f"{mount}/s0/old/job")
        os.mkdir(f"{mount}/s0/new")
        descriptor = os.open(f"{mount}/s0", os.O_RDONLY)
        cluster.run_command("fs mv /s0/old/job /s0/new/job")
        os.open(f"{mount}/s0/new/job", os.O_PATH)
        cluster.run_command("fs mv /s0/new /s0/renamed")
        if IS_CONTROL:
            os.fstat(descriptor)
        latency_s = measure_latency(os.setxattr, descriptor, "user.name", b"value")
        print(f"fsetxattr took {latency_s} s")
        return latency_s > MAX_LATENCY_S
