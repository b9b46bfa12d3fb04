# Bug: LOSS-3
# Seconds: 10
# Cores: 1
"""A mutation on shard 1 is saved while the session's earlier provisional mutation on shard 2 is not.

A session creates /s2/data provisionally, and shard 2 loses power for longer than the timeout (here 3 s;
--default-timeout uses 30 s). The session gets no error and calls no fsync. It then creates /s1/done, while shard 2
is still down.
Expected (semantics.md, Sync and provisional replies): that create waits or is refused. The client then dies, so
/s1/done must not exist without /s2/data.
With --control the second create is submitted before the timeout of the first has passed.
"""

import sys
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

TIMEOUT_S = 30 if "--default-timeout" in sys.argv else 3


def detect_bug():
    with Cluster(3) as cluster:
        session = cluster.start_batch(f"--timeout {TIMEOUT_S}")
        for shard in (1, 2):
            session.require_success("create", path=f"/s{shard}/saved")
        cluster.inject_fault("stall-flush", 2)
        first = session.require_success("create", path="/s2/data", durability="async")
        require(not first["saved"], "the first create is not provisional")
        cluster.inject_fault("power-off --strategy lose-all", 2)
        time.sleep(0 if IS_CONTROL else TIMEOUT_S + 1)
        second = session.execute_request("create", path="/s1/done")
        print(f"create /s2/data: {first}\ncreate /s1/done while shard 2 is down: {second}")
        session.process.kill()
        session.process.wait()
        cluster.inject_fault("power-on", 2)
        observer = cluster.start_batch()
        has_data, has_marker = (observer.execute_request("stat", path=path)["ok"] for path in ("/s2/data", "/s1/done"))
        print(f"after recovery: /s2/data exists: {has_data}; /s1/done exists: {has_marker}")
        return has_marker and not has_data


run_reproducer(detect_bug)
