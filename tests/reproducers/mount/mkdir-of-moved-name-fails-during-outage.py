# Bug: WRONG-34
# Expected failure: ^mkdir gave ESTALE
# Seconds: 10
# Cores: 0.5
"""While a rename on the mount waits for a stopped shard, mkdir of the new name of a moved directory gives ESTALE.

Expected: EEXIST, before that shard continues.
--control: the mount has not seen the directory before its move.
"""

import os
from concurrent.futures import ThreadPoolExecutor, wait

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer


def main():
    with Cluster(shard_count=3, replica_count=1) as cluster:
        cluster.run_command("fs mkdir -p --shard 0 /s0/old/job /s0/new")
        cluster.run_command("fs mkdir --shard 2 /s2/left /s2/right")
        cluster.run_command("fs create /s2/left/file")
        mount = cluster.start_mount("--timeout 600")
        if not IS_CONTROL:
            os.open(f"{mount}/s0/old/job", os.O_PATH)
        cluster.run_command("fs mv /s0/old/job /s0/new/job")
        cluster.inject_fault("flush-stall", 2)
        rename = ThreadPoolExecutor().submit(os.rename, f"{mount}/s2/left/file", f"{mount}/s2/right/file")
        require(not wait([rename], 1).done, "the rename has returned")
        error = try_call(os.mkdir, f"{mount}/s0/new/job")
        print(f"mkdir gave {error}")
        cluster.inject_fault("resume-flush", 2)
        rename.result()
        return error != "EEXIST"


run_reproducer(main)
