# Bug: HANG-24
# Expected failure: the stat of the file did not return within
# Seconds: 20
# Cores: 0.5
"""While the move of a directory waits for a stopped shard, paths through it wait too.

The mount cannot tell a walk to an entry from one to `..`, which has no known result meanwhile.
A job's working directory and its file are on shard 0. Another client's move of that directory to shard 1 is in
flight when shard 1 loses power. Expected: stat("file") gives the file within 10 s. stat("..") gives the old parent,
or waits until the shard has returned and gives the present one.
--control: the move of an entry of another directory is in doubt instead.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

MAX_LATENCY_S = 10


def main():
    with Cluster(shard_count=2, replica_count=1) as cluster:
        mount = cluster.start_mount("--timeout 600")
        cluster.run_command("fs mkdir --shard 0 /s0/job /s0/idle")
        cluster.run_command("fs create /s0/job/file /s0/idle/other")
        os.chdir(f"{mount}/s0/job")
        file_attributes = os.stat("file")
        cluster.start_in_doubt_call("rename", path="/s0/idle/other" if IS_CONTROL else "/s0/job", to="/s1/moved")
        executor = ThreadPoolExecutor()
        file_call, parent_call = (executor.submit(os.stat, path) for path in ("file", ".."))
        wait([file_call, parent_call], MAX_LATENCY_S)
        is_blocked = not file_call.done()
        has_waited = not parent_call.done()
        cluster.inject_fault("power-on", 1)
        actual = file_call.result(), parent_call.result().st_ino
        parent = "s0" if not has_waited or os.path.exists(f"{mount}/s0/job") else "s1"
        expected = file_attributes, os.stat(f"{mount}/{parent}").st_ino
        # A wrong result is not the expected failure.
        if actual != expected:
            raise RuntimeError(f'stat("..") waited: {has_waited}; expected {expected}, got {actual}')
        if is_blocked:
            print(f"the stat of the file did not return within {MAX_LATENCY_S} s")
        return is_blocked


run_reproducer(main)
