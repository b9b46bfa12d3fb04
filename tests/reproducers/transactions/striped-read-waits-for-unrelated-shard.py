# Bug: HANG-33
# Seconds: 15
# Cores: 0.5
"""A session has a provisional create on shard 2, which then loses power. The session reads a directory on shards 0 and
1.

Expected (stripes.md, Costs): stat and readdir need only the stripes, and succeed.
With --control the directory is not striped.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(shard_count=3) as cluster:
        session = cluster.start_batch("--timeout 10")
        session.require_success("mkdir", path="/data", shard=0, stripes=1 if IS_CONTROL else 2)
        session.require_success("create", path="/s2/first")
        cluster.inject_fault("stall-flush", shard=2)
        require(
            not session.require_success("create", path="/s2/log", durability="async")["saved"],
            "create is not provisional",
        )
        cluster.inject_fault("power-off", shard=2)
        cluster.start_batch().require_success("readdir", path="/data")
        start_time = time.monotonic()
        reply = session.execute_request("readdir", path="/data")
        duration_s = time.monotonic() - start_time
        print(f"readdir /data after {duration_s:.2f} s: {reply}")
        return duration_s > 5


run_reproducer(detect_bug)
