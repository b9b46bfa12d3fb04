# Bug: HANG-24
# Seconds: 15
# Cores: 0.5
"""While the move of a directory waits for a stopped shard, paths through it give no wrong result.

The mount cannot tell a walk to an entry from one to `..`, which has no known result meanwhile.
A job's working directory and its file are on shard 0. Another client's move of that directory to shard 1 is in
flight when shard 1 loses power. Expected: stat("file") gives the file. stat("..") gives the old parent, or waits
until the shard has returned and gives the present one.
--control: the move of another entry of that directory is in doubt instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from mount_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

OUTAGE_S = 5


def main():
    with Cluster(shard_count=2) as cluster:
        mount, execute_request = cluster.start_mount("--timeout 600"), cluster.start_batch(timeout_s=1)
        cluster.run_command("fs mkdir --shard 0 /s0/job")
        cluster.run_command("fs create /s0/job/file /s0/job/other")
        os.chdir(f"{mount}/s0/job")
        file_attributes = os.stat("file")
        assert execute_request("stat", path="/s1")["ok"]
        cluster.inject_fault("flush-stall", 1)
        reply = execute_request("rename", path="/s0/job/other" if IS_CONTROL else "/s0/job", to="/s1/moved")
        require(reply.get("error") == "ETIMEDOUT", reply)
        cluster.inject_fault("power-loss", 1)
        executor = ThreadPoolExecutor()
        file_call, parent_call = (executor.submit(os.stat, path) for path in ("file", ".."))
        time.sleep(OUTAGE_S)
        has_waited = not parent_call.done()
        cluster.inject_fault("power-on", 1)
        actual = file_call.result(), parent_call.result().st_ino
        parent = "s0" if not has_waited or os.path.exists(f"{mount}/s0/job") else "s1"
        expected = file_attributes, os.stat(f"{mount}/{parent}").st_ino
        print(f'stat("..") waited: {has_waited}; expected {expected}, got {actual}')
        return actual != expected


run_reproducer(main)
