# Bug: LOSS-4
# Seconds: 30
# Cores: 1
"""One cross-shard call that is in doubt stops all mutations of its session on a healthy shard.

A rename from /s0 to /s1 is prepared on shard 0, and times out while shard 1 is paused. The session then creates 5,000
files in /s0. Expected (S40, C4): all succeed, and an fsync after the outage knows the outcome of the rename.
With --control there is no rename.
"""

import collections

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

FILE_COUNT = 5000


def detect_bug():
    with Cluster(2) as cluster:
        session = cluster.start_batch("--timeout 10 --concurrency 64")
        session.require_success("create", path="/s0/first")
        session.require_success("create", path="/s1/first")
        if not IS_CONTROL:
            cluster.inject_fault("drop vote --count 100000", shard=0)
            session.send_request("rename", path="/s0/first", to="/s1/second")
            is_in_doubt = wait_until(lambda: "#" in cluster.run_command("cluster status", check=False).stdout, 5)
            require(is_in_doubt, "the rename is not in doubt")
        cluster.inject_fault("pause", shard=1)
        if not IS_CONTROL:
            reply = session.read_reply()
            assert reply.get("error") == "ETIMEDOUT", f"expected ETIMEDOUT, got {reply}"
        counts = collections.Counter()
        for start in range(0, FILE_COUNT, 50):
            requests = [{"op": "create", "path": f"/s0/file{start + index}"} for index in range(50)]
            counts.update(reply.get("error", "ok") for reply in session.execute_requests(requests))
            if set(counts) != {"ok"}:
                break
        print("creates on the healthy shard:", dict(counts))
        cluster.inject_fault("restore-network", shard=0)
        cluster.inject_fault("resume", shard=1)
        session.execute_request("fsync")
        reply = session.execute_request("fsync")
        assert reply["ok"], f"the outcome of the rename stays unknown: {reply}"
        return counts["ok"] != FILE_COUNT


run_reproducer(detect_bug)
