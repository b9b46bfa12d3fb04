# Bug: HANG-48
# Seconds: 45
# Cores: 0.5
"""Successful renames onto one name run one at a time although they outdate no prediction, and time out.

1,000 files were created in /s1 and moved to /s0, so their inodes are on the shard of the target /s1/current. Messages
between the replicas of a shard take up to 20 ms. Expected (S40): each rename succeeds within the default 30 s.
With --control the renames are spread over 100 targets.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, TARGET_COUNT = 1000, 100 if IS_CONTROL else 1


def detect_bug():
    with Cluster(shard_count=2, disk="file") as cluster:
        session, indexes = cluster.start_batch("--concurrency 1024"), range(FILE_COUNT)
        # Distinct paths let `fs batch` overlap the renames.
        requests = [{"op": "symlink", "path": f"/link{index}", "target": "/s1"} for index in indexes]
        requests += [{"op": "create", "path": f"/s1/new{index}"} for index in indexes]
        requests += [{"op": "rename", "path": f"/s1/new{index}", "to": f"/s0/new{index}"} for index in indexes]
        assert all(reply["ok"] for reply in session.execute_requests(requests)), "the preparation failed"
        for shard in range(2):
            for replica in range(3):
                cluster.inject_fault("degrade-network --peers own-shard --max-delay-ms 20", shard, replica)
        renames = [
            {"op": "rename", "path": f"/s0/new{index}", "to": f"/link{index}/current{index % TARGET_COUNT}"}
            for index in indexes
        ]
        start_time = time.monotonic()
        counts = collections.Counter(reply.get("error", "ok") for reply in session.execute_requests(renames))
        print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
        assert set(counts) <= {"ok", "ETIMEDOUT"}, "a rename had another result"
        if counts["ETIMEDOUT"]:
            print(f"{counts['ETIMEDOUT']} renames timed out")
        return counts["ETIMEDOUT"]


run_reproducer(detect_bug)
