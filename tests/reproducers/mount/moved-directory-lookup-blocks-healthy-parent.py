# Bug: HANG-70
# Seconds: 20
# Cores: 0.5
"""One stat of a moved directory blocks creates, listings and lookups in its healthy parent during an unrelated outage.

A rename on the mount waits for shard 2. Another client moves /s0/old/job to /s0/new/job, all on shard 0, and one thread calls
stat on the new path. The mount delays that lookup, whose caller holds the kernel's lock of /s0/new.
Expected (C20): other threads still create, list and look up other names in /s0/new.
--control: nobody calls stat on the moved directory.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

MAX_LATENCY_S = 10


def is_parent_blocked(options):
    with Cluster(shard_count=3, replica_count=1) as cluster:
        cluster.run_command("fs mkdir -p --shard 0 /s0/old/job /s0/new")
        cluster.run_command("fs mkdir --shard 2 /s2/left /s2/right")
        cluster.run_command("fs create /s0/new/existing /s2/left/file")
        mount, executor = cluster.start_mount(options), ThreadPoolExecutor(8)
        for path in ("s0/old/job", "s0/new", "s2/left/file", "s2/right"):
            os.stat(f"{mount}/{path}")
        cluster.inject_fault("flush-stall", 2)
        rename = executor.submit(os.rename, f"{mount}/s2/left/file", f"{mount}/s2/right/file")
        require(not wait([rename], 1).done, "the rename has returned")
        cluster.run_command("fs mv /s0/old/job /s0/new/job")
        if not IS_CONTROL:
            executor.submit(os.stat, f"{mount}/s0/new/job")
        calls = {}
        for function, name in [(os.mknod, "created"), (os.listdir, ""), (os.stat, "existing")]:
            time.sleep(0.5)
            calls[function.__name__] = executor.submit(function, f"{mount}/s0/new/{name}")
        wait(calls.values(), MAX_LATENCY_S)
        blocked_calls = [name for name, call in calls.items() if not call.done()]
        print(f"with options {options!r}, blocked in /s0/new after {MAX_LATENCY_S} s: {blocked_calls}")
        cluster.inject_fault("resume-flush", 2)
        for call in calls.values():
            call.result()
        return bool(blocked_calls)


run_reproducer(lambda: any(map(is_parent_blocked, ["", "--no-leases"])))
