# Bug: LOSS-4
# Expected failure: creates on the healthy shard: .*'E[A-Z]+'
# Seconds: 35
# Cores: 1
"""Hundreds of calls in doubt exceed the exceptions of a selective acknowledgement, and stop their session.

300 rmdirs in /s0 with inodes on shard 1 are prepared on shard 0, and time out while shard 1 is paused. The session then
creates 5,000 files in /s0. Expected (S40): all succeed. With --control there are 200 rmdirs.
"""

import collections

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

CALL_COUNT, FILE_COUNT = 200 if IS_CONTROL else 300, 5000
# Shard 0 decides a few rmdirs, which need none of its votes.
MIN_IN_DOUBT_COUNT = CALL_COUNT - 30


def count_in_doubt(cluster):
    return cluster.run_command("cluster status --json", check=False).stdout.count('"deciding_shard"')


def detect_bug():
    with Cluster(2) as cluster:
        session = cluster.start_batch("--timeout 10 --concurrency 512")
        session.require_success("create", path="/s0/first")
        for index in range(CALL_COUNT):
            session.require_success("mkdir", path=f"/s0/directory{index}", shard=1)
        cluster.inject_fault("drop vote --count 100000", shard=0)
        for index in range(CALL_COUNT):
            session.send_request("rmdir", path=f"/s0/directory{index}")
        require(wait_until(lambda: count_in_doubt(cluster) >= MIN_IN_DOUBT_COUNT, 8), "the rmdirs are not in doubt")
        cluster.inject_fault("pause", shard=1)
        timeout_count = sum(session.read_reply().get("error") == "ETIMEDOUT" for _ in range(CALL_COUNT))
        require(timeout_count >= MIN_IN_DOUBT_COUNT, f"only {timeout_count} rmdirs timed out")
        counts = collections.Counter()
        for start in range(0, FILE_COUNT, 50):
            requests = [{"op": "create", "path": f"/s0/file{start + index}"} for index in range(50)]
            counts.update(reply.get("error", "ok") for reply in session.execute_requests(requests))
            if set(counts) != {"ok"}:
                break
        print("creates on the healthy shard:", dict(counts))
        cluster.inject_fault("resume", shard=1)
        return counts["ok"] != FILE_COUNT


run_reproducer(detect_bug)
