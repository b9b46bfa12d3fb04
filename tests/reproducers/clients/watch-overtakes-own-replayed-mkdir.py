# Bug: WRONG-28
# Race: the watch must be pending at the power loss
# Seconds: 5
# Cores: 1
"""A session makes a directory with async durability and watches it. The shard loses power before it flushes.

Both requests are async, so the path passes the provisional directory. The first replay of the mkdir is lost in the
network.
Expected (`fs batch` executes in order): the watch succeeds, since the mkdir is replayed and saved.
With --control the request is a readdir.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster() as cluster:
        session = cluster.start_batch()
        session.require_success("mkdir", path="/s0/first", shard=0)
        cluster.inject_fault("stall-flush")
        require(
            not session.require_success("mkdir", path="/s0/run", shard=0, durability="async")["saved"],
            "mkdir is not provisional",
        )
        session.send_request("readdir" if IS_CONTROL else "watch", path="/s0/run", durability="async")
        time.sleep(0.3)
        cluster.inject_fault("power-off --strategy lose-all")
        cluster.inject_fault("drop mkdir --count 1")
        cluster.inject_fault("power-on")
        reply = session.read_reply()
        print("reply:", reply, "fsync:", session.require_success("fsync"))
        session.require_success("stat", path="/s0/run")
        return not reply["ok"]


run_reproducer(detect_bug)
