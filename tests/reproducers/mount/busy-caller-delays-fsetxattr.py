# Bug: HANG-72
# Expected failure: ^fsetxattr took (9|[1-9]\d)\.
# Seconds: 15
# Cores: 1.5
"""Without any fault, fsetxattr deadlocks with the mount for 10 s and blocks every other use of the file.

One process changes a file's size or mode and then computes. Another client changes the mode. A second process calls fsetxattr,
which holds the inode's lock during its getattr. The mount waits for that lock, or for the first process to sleep.
With `hidden`, the mount is in a PID namespace of its own, and the first process has exited.
Expected (C20, S40): both calls return at once.
--control: the first process sleeps, or with `hidden` the other client changes nothing.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import IN_PID_NAMESPACE, Cluster
from reproducer import IS_CONTROL, run_reproducer

IS_HIDDEN, MAX_LATENCY_S = "hidden" in sys.argv, 3


def truncate_and_compute(path):
    os.truncate(path, 4096)
    while not IS_HIDDEN:
        if IS_CONTROL:
            time.sleep(60)


def measure_latency(function, *arguments):
    start_time = time.monotonic()
    function(*arguments)
    return round(time.monotonic() - start_time, 2)


def main():
    with Cluster(disk="file") as cluster:
        path = f"{cluster.start_mount(wrapper=IN_PID_NAMESPACE if IS_HIDDEN else '')}/s0/file"
        descriptor = os.open(path, os.O_CREAT | os.O_RDWR, 0o644)
        cluster.start_child(lambda: truncate_and_compute(path))
        time.sleep(0.5)
        if not (IS_HIDDEN and IS_CONTROL):
            cluster.run_command("fs chmod 664 /s0/file")
        call = ThreadPoolExecutor().submit(measure_latency, os.setxattr, descriptor, "user.name", b"value")
        time.sleep(0.2)
        stat_latency_s = measure_latency(os.stat, path)
        print(f"fsetxattr took {call.result()} s, and a concurrent stat {stat_latency_s} s")
        return call.result() > MAX_LATENCY_S


run_reproducer(main)
