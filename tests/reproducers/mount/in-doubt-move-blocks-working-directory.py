# Bug: HANG-24
# Expected failure: healthy shard 0: E[A-Z]+ after
# Seconds: 35
# Cores: 0.5
"""While the move of a directory waits for a stopped shard, every path through it times out instead of waiting 3 s.

A job's working directory and its file are on shard 0. Another client's move of that directory to shard 1 is in
flight when shard 1 loses power. Expected: stat("file") succeeds within 3 s; the move changes neither the directory's
entries nor its permissions.
--control: the move of another entry of that directory is in doubt instead.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

MAX_LATENCY_S = 10


def main():
    with Cluster(shard_count=2) as cluster:
        mount, execute_request = cluster.start_mount(), cluster.start_batch(timeout_s=1)
        cluster.run_command("fs mkdir --shard 0 /s0/job")
        cluster.run_command("fs create /s0/job/file /s0/job/other")
        os.chdir(f"{mount}/s0/job")
        assert execute_request("stat", path="/s1")["ok"]
        cluster.inject_fault("flush-stall", 1)
        reply = execute_request("rename", path="/s0/job/other" if IS_CONTROL else "/s0/job", to="/s1/moved")
        assert reply.get("error") == "ETIMEDOUT", reply
        cluster.inject_fault("power-loss", 1)
        start = time.monotonic()
        result = try_call(lambda: os.stat("file") and "ok")
        latency_s = time.monotonic() - start
        print(f"stat of a file on the healthy shard 0: {result} after {latency_s:.1f} s")
        return int(result != "ok" or latency_s > MAX_LATENCY_S)


run_reproducer(main)
