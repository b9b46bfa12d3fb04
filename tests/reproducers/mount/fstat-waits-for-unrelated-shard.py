# Bug: HANG-24
# Seconds: 5
# Cores: 0.5
"""While shard 0 is down, fstat and stat of a file on a healthy shard block for whole timeouts, one thread after
another.

A job's working directory and open file are on shard 1. Shard 0 loses power. The job truncates the file, which
returns at once.
Expected: fstat by three threads returns at once too. With the bug: they take 1, 2 and 3 times the mount's timeout,
and so does each repetition.
--control: the same outage without the truncation.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S, THREAD_COUNT, MAX_LATENCY_S = 10, 3, 5


def measure_fstat(descriptor):
    start = time.monotonic()
    try_call(os.fstat, descriptor)
    return round(time.monotonic() - start, 2)


def main():
    with Cluster(shard_count=2) as cluster:
        mount = cluster.start_mount(f"--timeout {TIMEOUT_S}")
        os.chdir(f"{mount}/s1")
        descriptor = os.open("file", os.O_CREAT | os.O_RDWR)
        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            os.fstat(descriptor)
            executor.submit(os.fstat, descriptor).result()
            cluster.inject_fault("power-loss", 0)
            if not IS_CONTROL:
                os.ftruncate(descriptor, 4096)
            latencies = sorted(executor.map(measure_fstat, [descriptor] * THREAD_COUNT))
        print(f"shard 0 is down; seconds for fstat of a file on shard 1: {latencies}")
        return int(latencies[-1] > MAX_LATENCY_S)


run_reproducer(main)
