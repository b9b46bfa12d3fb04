# Bug: HANG-41
# Seconds: 50
# Cores: 0.5
"""A scrub's read that does not complete must not stop a shard of five.

Two of five replicas are down, and one follower's disk completes writes and flushes, but no read. No create needs a read.
From the next scrub on, that follower reports no flush while it reads its superblock, because that read delays its
watermark. The shard then commits nothing. With --control the follower's reads complete.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, print_event, start_cluster

# The second scrub starts about 31 s after the servers.
DURATION_S = 42


def main():
    with start_cluster("--shards 1 --replicas 5 --capacity-gib 1 --disk simulated") as cluster:
        session = Session(cluster, 15)
        session.require_success("mkdir", path="/d")
        time.sleep(3)
        leader = cluster.get_status()["leader"]
        assert leader is not None, "the shard has no leader"
        followers = [index for index in range(5) if index != leader]
        for index in followers[:2]:
            cluster.inject_fault("kill", index)
        if not IS_CONTROL:
            cluster.inject_fault("blocked-read", followers[2])
        file_count, deadline = 0, time.monotonic() + DURATION_S
        while time.monotonic() < deadline:
            reply = session.execute_request("create", path=f"/d/f{file_count}")
            if not reply["ok"]:
                print_event(f"create {file_count} failed: {reply}")
                print(cluster.format_status())
                return True
            file_count += 1
            time.sleep(0.1)
        print_event(f"all {file_count} creates succeeded")
        return False


run_reproducer(main)
