# Bug: HANG-66
# Seconds: 45
# Cores: 1
"""Renames onto one name on a full shard run one at a time, and time out instead of giving `ENOSPC`.

1,000 jobs each rename a file of /s0 onto /s1/current, and shard 1 has no space. No other fault is active.
Expected (S40): each gets ENOSPC within the default 30 s. With --control each rename has its own target.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

JOB_COUNT = 1000


def fill_shard(cluster, session):
    cluster.inject_fault("fill-host", shard=1)
    for batch in range(100):
        requests = [{"op": "symlink", "path": f"/s1/filler{batch}-{index}", "target": "x" * 4000} for index in range(500)]
        if any(reply.get("error") == "ENOSPC" for reply in session.execute_requests(requests)):
            return True
    return False


def detect_bug():
    with Cluster(shard_count=2) as cluster:
        session = cluster.start_batch("--concurrency 1024")
        # Distinct paths let `fs batch` overlap the renames.
        requests = [{"op": "symlink", "path": f"/link{index}", "target": "/s1"} for index in range(JOB_COUNT)]
        requests += [{"op": "create", "path": f"/s0/job{index}"} for index in range(JOB_COUNT)]
        assert all(reply["ok"] for reply in session.execute_requests(requests)), "the preparation failed"
        require(fill_shard(cluster, session), "shard 1 is not full")
        renames = [
            {"op": "rename", "path": f"/s0/job{index}", "to": f"/link{index}/current{index if IS_CONTROL else ''}"}
            for index in range(JOB_COUNT)
        ]
        start_time = time.monotonic()
        counts = collections.Counter(reply.get("error", "ok") for reply in session.execute_requests(renames))
        print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
        assert set(counts) <= {"ok", "ENOSPC", "ETIMEDOUT"}, "a rename had another result"
        if counts["ETIMEDOUT"]:
            print(f"{counts['ETIMEDOUT']} renames timed out")
        return counts["ETIMEDOUT"]


run_reproducer(detect_bug)
