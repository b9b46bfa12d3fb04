# Bug: WRONG-77
# Expected failure: stat gave ESTALE
# Race: the kernel must refuse the first move before the first rename continues
# Seconds: 20
# Cores: 0.5
"""A relative `stat` that starts in the new parent of two moved directories gives ESTALE, although none moves during the call.

One stalled rename makes the kernel refuse the move of `first`. The repeated walk waits at `first/remote` for shard 1 until
another stalled rename has the lock, and then looks up `second`. Expected: success.
--control: the path is absolute.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def main():
    with Cluster(shard_count=3, replica_count=1) as cluster:
        cluster.run_command("fs mkdir -p --shard 0 /s0/old/first /s0/old/second /s0/new")
        cluster.run_command("fs mkdir --shard 1 /s0/old/first/remote")
        cluster.run_command("fs mkdir --shard 2 /s2/left /s2/right")
        cluster.run_command("fs create /s2/left/0 /s2/left/1")
        mount, executor = cluster.start_mount("--timeout 600"), ThreadPoolExecutor(64)
        first, _, new = (os.open(f"{mount}/s0/{path}", os.O_PATH) for path in ("old/first", "old/second", "new"))

        def start_stalled_rename(name):
            cluster.inject_fault("flush-stall", 2)
            rename = executor.submit(os.rename, f"{mount}/s2/left/{name}", f"{mount}/s2/right/{name}")
            require(not wait([rename], 1).done, "the rename has returned")
            return rename

        def finish_rename(rename):
            # Another use of its directory shortens the wait of a lookup to 1 s.
            deadline = time.monotonic() + 3
            while time.monotonic() < deadline and not wait([stat], 0.2).done:
                executor.submit(os.stat, f"{mount}/s0/new")
            cluster.inject_fault("resume-flush", 2)
            rename.result()

        for name in ("first", "second"):
            cluster.run_command(f"fs mv /s0/old/{name} /s0/new/{name}")
        cluster.inject_fault("pause", 1)
        rename = start_stalled_rename(0)
        path = (f"{mount}/s0/new/" if IS_CONTROL else "") + "first/remote/../../second"
        stat = executor.submit(try_call, lambda: os.stat(path, dir_fd=new) and "found")
        finish_rename(rename)
        require(wait_until(lambda: "/new/" in os.readlink(f"/proc/self/fd/{first}"), 60), "`first` has not moved")
        time.sleep(0.5)
        rename = start_stalled_rename(1)
        cluster.inject_fault("resume", 1)
        finish_rename(rename)
        print(f"stat gave {stat.result()}")
        return stat.result() != "found"


run_reproducer(main)
