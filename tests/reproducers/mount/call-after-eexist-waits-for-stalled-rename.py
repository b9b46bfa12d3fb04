# Bug: HANG-95
# Expected failure: ^the stat waits for the rename$
# Race: the rename must have taken the kernel's lock before the stat
# Seconds: 10
# Cores: 0.5
"""After a `mkdir` of a moved directory's name, the thread's `stat` of a healthy directory waits for a stalled rename.

That directory has another moved subdirectory, which the call does not need, and the rename is on another shard.
Expected (C20): the `stat` returns while the rename waits. With --control another thread calls `mkdir`.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(shard_count=2, replica_count=1) as cluster:
        mount = cluster.start_mount()
        for path in "s0/old", "s0/old/first", "s0/old/second", "s0/a", "s0/b", "s1/a", "s1/b":
            cluster.run_command(f"fs mkdir /{path} --shard {path[1]}")
            os.stat(f"{mount}/{path}")
        os.mknod(f"{mount}/s1/a/file")
        cluster.run_command("fs mv /s0/old/first /s0/a/first")
        cluster.run_command("fs mv /s0/old/second /s0/b/second")
        caller, other_caller = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        mkdir = (other_caller if IS_CONTROL else caller).submit(try_call, os.mkdir, f"{mount}/s0/a/first")
        assert mkdir.result() == "EEXIST"
        cluster.inject_fault("flush-stall", 1)
        ThreadPoolExecutor(1).submit(try_call, os.rename, f"{mount}/s1/a/file", f"{mount}/s1/b/file")
        time.sleep(0.5)
        is_waiting = bool(wait([caller.submit(try_call, os.stat, f"{mount}/s0/b/absent")], 5).not_done)
        print("the stat waits for the rename" if is_waiting else "the stat has returned")
        cluster.inject_fault("resume-flush", 1)
        return is_waiting


run_reproducer(main)
