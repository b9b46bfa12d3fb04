# Bug: HANG-44
# Seconds: 40
# Cores: 0.5
"""Renames between two healthy shards time out behind renames onto the same name that need a stopped third shard.

256 empty directories of /s0 are renamed onto /s1/current. Every second one has its inode on the stopped shard 2.
Expected (S40): the other 128 succeed within the default timeout of 30 s.
With --control the renames that need shard 2 have another target.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

PAIR_COUNT = 128


def detect_bug():
    with Cluster(shard_count=3, disk="file") as cluster:
        blocked, healthy = (cluster.start_batch("--concurrency 128") for _ in range(2))
        healthy.require_success("mkdir", path="/s1/current", shard=1)
        for index in range(PAIR_COUNT):
            healthy.require_success("mkdir", path=f"/s0/local{index}", shard=0)
            blocked.require_success("mkdir", path=f"/s0/remote{index}", shard=2)
            # Distinct paths let `fs batch` overlap the renames.
            blocked.require_success("symlink", path=f"/link{index}", target="/s1")
        cluster.inject_fault("pause", shard=2)
        start_time, blocked_target = time.monotonic(), "other" if IS_CONTROL else "current"
        for index in range(PAIR_COUNT):
            blocked.send_request("rename", path=f"/s0/remote{index}", to=f"/link{index}/{blocked_target}")
            time.sleep(0.01)
            healthy.send_request("rename", path=f"/s0/local{index}", to=f"/link{index}/current")
            time.sleep(0.01)
        counts = collections.Counter(healthy.read_reply().get("error", "ok") for _ in range(PAIR_COUNT))
        print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
        reply = blocked.read_reply(0)
        assert not (reply and reply["ok"]), "a rename of an inode of shard 2 did not need that shard"
        cluster.inject_fault("resume", shard=2)
        if failure_count := PAIR_COUNT - counts["ok"]:
            print(f"{failure_count} renames between healthy shards failed")
        return failure_count


run_reproducer(detect_bug)
