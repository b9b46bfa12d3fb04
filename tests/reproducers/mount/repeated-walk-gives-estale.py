# Bug: WRONG-72
# Race: the kernel must refuse the first move before the first rename continues
# Seconds: 20
# Cores: 0.5
"""A `stat` that has used up the kernel's retry gives ESTALE at a second moved directory, while a rename waits for a shard.

The path is /s0/new/first/parent/second. One stalled rename makes the kernel refuse the move of `first`. The repeated walk then
waits at `parent` for shard 1, until another stalled rename has the lock. `second` has moved before the call, or moves while its
lookup waits for the lock of `parent`. Expected: success, or in the second case ENOENT.
--control: the mount has not seen `second` before its move.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

PARENT = "/s0/new/first/parent"


def run_stat(is_move_late):
    with Cluster(shard_count=3, replica_count=1) as cluster:
        cluster.run_command("fs mkdir -p --shard 0 /s0/old/first /s0/old/second /s0/new")
        cluster.run_command(f"fs mkdir --shard {0 if is_move_late else 1} /s0/old/first/parent")
        cluster.run_command("fs mkdir --shard 1 /s0/old/first/parent/remote")
        cluster.run_command("fs mkdir --shard 2 /s2/left /s2/right")
        cluster.run_command("fs create /s2/left/0 /s2/left/1")
        mount, executor = cluster.start_mount("--timeout 600"), ThreadPoolExecutor(64)
        first, parent = (os.open(f"{mount}/s0/old/{path}", os.O_PATH) for path in ("first", "first/parent"))
        if not IS_CONTROL:
            os.open(f"{mount}/s0/old/second", os.O_PATH)

        def start_stalled_rename(name):
            cluster.inject_fault("flush-stall", 2)
            rename = executor.submit(os.rename, f"{mount}/s2/left/{name}", f"{mount}/s2/right/{name}")
            require(not wait([rename], 1).done, "the rename has returned")
            return rename

        def finish_rename(rename, delay_s, directory):
            # Another use of its directory shortens the wait of a lookup to 1 s.
            deadline = time.monotonic() + delay_s
            while time.monotonic() < deadline and not wait([stat], 0.2).done:
                executor.submit(os.stat, f"{mount}{directory}")
            cluster.inject_fault("resume-flush", 2)
            rename.result()

        if not is_move_late:
            cluster.run_command("fs mv /s0/old/second /s0/old/first/parent/second")
        cluster.inject_fault("pause", 1)
        if is_move_late:
            require(not wait([executor.submit(os.rmdir, "remote", dir_fd=parent)], 1).done, "the rmdir has returned")
        cluster.run_command("fs mv /s0/old/first /s0/new/first")
        rename = start_stalled_rename(0)
        stat = executor.submit(try_call, lambda: os.stat(f"{mount}{PARENT}/second") and "found")
        finish_rename(rename, 3, "/s0/new")
        require(wait_until(lambda: "/new/" in os.readlink(f"/proc/self/fd/{first}"), 60), "`first` has not moved")
        rename = start_stalled_rename(1)
        if is_move_late:
            cluster.run_command(f"fs mv /s0/old/second {PARENT}/second")
        cluster.inject_fault("resume", 1)
        finish_rename(rename, 6, PARENT)
        print(f"with is_move_late={is_move_late}, stat gave {stat.result()}")
        return stat.result()


def main():
    results = run_stat(is_move_late=False), run_stat(is_move_late=True)
    return results not in [("found", "found"), ("found", "ENOENT")]


run_reproducer(main)
