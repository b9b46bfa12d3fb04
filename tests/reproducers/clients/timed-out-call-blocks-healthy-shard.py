# Bug: LOSS-4
# Seconds: 45
# Cores: 1
"""One timed-out cross-shard call stops all mutations of its session on a healthy shard, for the whole outage of the
other.

Shard 1 loses power, and a rename from /s0 to /s1 times out. The session then creates 5,000 files in /s0.
Expected (semantics.md, `liveness`): all succeed, since they need only shard 0. With --control there is no rename.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(2) as cluster:
        session = cluster.start_batch("--timeout 3")
        session.require_success("create", path="/s0/first")
        cluster.inject_fault("power-off", 1)
        if not IS_CONTROL:
            reply = session.execute_request("rename", path="/s0/first", to="/s1/first")
            require(reply.get("error") == "ETIMEDOUT", f"expected ETIMEDOUT, got {reply}")
        time.sleep(5)
        failure_count = 0
        for index in range(5000):
            reply = session.execute_request("create", path=f"/s0/f{index}")
            if not reply["ok"]:
                failure_count += 1
                other = cluster.run_command(f"fs create /s0/other{index} --timeout 3", check=False)
                print(f"create {index}: {reply}; exit code of another client's create: {other.returncode}")
            if failure_count == 5:
                break
        cluster.inject_fault("power-on", 1)
        return failure_count == 5


run_reproducer(detect_bug)
