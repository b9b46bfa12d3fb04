# Bug: HANG-47
# Seconds: 40
# Cores: 0.5
"""Renames that cannot replace their target run one at a time, and time out although they do not conflict.

1,000 jobs publish their directory by a rename onto /s1/result, which the first job has already filled. Its inode
is on shard 0, the origin of the renames. Messages between the replicas of a shard take up to 20 ms.
Expected (S40): each gets ENOTEMPTY within the default 30 s.
With --control the renames are spread over 100 such targets.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

JOB_COUNT, TARGET_COUNT = 1000, 100 if IS_CONTROL else 1


def detect_bug():
    with Cluster(shard_count=2) as cluster:
        session = cluster.start_batch("--concurrency 1024")
        for index in range(TARGET_COUNT):
            session.require_success("mkdir", path=f"/s1/result{index}", shard=0)
            session.require_success("create", path=f"/s1/result{index}/file")
        # Distinct paths let `fs batch` overlap the renames.
        requests = [{"op": "symlink", "path": f"/link{index}", "target": "/s1"} for index in range(JOB_COUNT)]
        requests += [{"op": "mkdir", "path": f"/s0/job{index}", "shard": 0} for index in range(JOB_COUNT)]
        assert all(reply["ok"] for reply in session.execute_requests(requests)), "the preparation failed"
        for shard in range(2):
            for replica in range(3):
                cluster.inject_fault("degrade-network --peers own-shard --max-delay-ms 20", shard, replica)
        renames = [
            {"op": "rename", "path": f"/s0/job{index}", "to": f"/link{index}/result{index % TARGET_COUNT}"}
            for index in range(JOB_COUNT)
        ]
        start_time = time.monotonic()
        counts = collections.Counter(reply.get("error", "ok") for reply in session.execute_requests(renames))
        print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
        assert set(counts) <= {"ENOTEMPTY", "ETIMEDOUT"}, "a rename had another result"
        if counts["ETIMEDOUT"]:
            print(f"{counts['ETIMEDOUT']} renames timed out")
        return counts["ETIMEDOUT"]


run_reproducer(detect_bug)
