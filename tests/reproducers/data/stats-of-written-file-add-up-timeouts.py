# Bug: WRONG-93
# Seconds: 5
# Cores: 0.5
"""During an outage, each `stat` of a file with an unreported write waits for the timeouts of all earlier ones, and for two of its own.

Expected: each call ends after about --timeout. With --control the file has no unreported write.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from data_helpers import start_data_mounts
from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S, CALL_COUNT = 2, 8


def main():
    with start_data_mounts(1, f"--timeout {TIMEOUT_S}", shard_count=2) as (cluster, (mount,)):
        descriptor = os.open(f"{mount}/s1/log", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"x")
        os.fsync(descriptor)
        # The leases spare the next write a read of the paused shard.
        os.write(descriptor, b"x"), os.fstat(descriptor), os.fstat(descriptor)
        cluster.inject_fault("pause", 1)
        if not IS_CONTROL:
            os.write(descriptor, b"x")

        def measure_stat(_):
            start_time = time.monotonic()
            try_call(os.fstat, descriptor)
            return round(time.monotonic() - start_time, 1)

        durations_s = sorted(ThreadPoolExecutor(CALL_COUNT).map(measure_stat, range(CALL_COUNT)))
        cluster.inject_fault("resume", 1)
        print(f"{durations_s}: the slowest stat took {durations_s[-1]} s with --timeout {TIMEOUT_S}")
        return durations_s[-1] > 3 * TIMEOUT_S


run_reproducer(main)
