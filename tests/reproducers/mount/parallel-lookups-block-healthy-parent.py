# Bug: HANG-78
# Seconds: 50
# Cores: 0.5
"""HANG-70 remains if several threads use the moved directory: their lookups wait in turn, and all hold the parent's lock.

A rename on the mount waits for shard 2. Another client moves /s0/old/job to /s0/new/job, all on shard 0, and one thread calls
stat on the new path. 6 s later, 24 more threads do. The kernel sends their lookups one at a time while all hold the lock of
/s0/new, and the mount delays each by 1 s.
Expected (C20, client.md): other calls in /s0/new are delayed by 1 s.
--control: one more thread calls stat, instead of 24.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer

MAX_LATENCY_S = 10
THREAD_COUNT = 1 if IS_CONTROL else 24


def measure_call(function, path):
    start_time = time.monotonic()
    result = try_call(function, path)
    return round(time.monotonic() - start_time, 1), result if isinstance(result, str) else "ok"


def is_parent_blocked(options):
    with Cluster(shard_count=3, replica_count=1) as cluster:
        cluster.run_command("fs mkdir -p --shard 0 /s0/old/job /s0/new")
        cluster.run_command("fs mkdir --shard 2 /s2/left /s2/right")
        cluster.run_command("fs create /s0/new/existing /s2/left/file")
        mount, executor = cluster.start_mount(options), ThreadPoolExecutor(THREAD_COUNT + 5)
        for path in ("s0/old/job", "s0/new", "s2/left/file", "s2/right"):
            os.stat(f"{mount}/{path}")
        cluster.inject_fault("flush-stall", 2)
        rename = executor.submit(os.rename, f"{mount}/s2/left/file", f"{mount}/s2/right/file")
        require(not wait([rename], 1).done, "the rename has returned")
        cluster.run_command("fs mv /s0/old/job /s0/new/job")
        executor.submit(os.stat, f"{mount}/s0/new/job")
        # The first lookup has expired by then, and its call waits without a lock.
        time.sleep(6)
        for _ in range(THREAD_COUNT):
            executor.submit(os.stat, f"{mount}/s0/new/job")
        calls = {}
        for function, name in [(os.mknod, "created"), (os.listdir, ""), (os.stat, "existing")]:
            time.sleep(0.5)
            calls[function.__name__] = executor.submit(measure_call, function, f"{mount}/s0/new/{name}")
        wait(calls.values(), 18)
        cluster.inject_fault("resume-flush", 2)
        results = {name: call.result() for name, call in calls.items()}
        print(f"with options {options!r}, the seconds and results in /s0/new are {results}")
        return any(duration_s > MAX_LATENCY_S for duration_s, _ in results.values())


run_reproducer(lambda: any(is_parent_blocked(options) for options in ("", "--no-leases")))
