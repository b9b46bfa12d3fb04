# Bug: HANG-69
# Seconds: 80
# Cores: 1
"""100 in-doubt calls stop a session with async mutations on a healthy shard.

Each retransmission of a waiting call pins the latest provisional mutation, and keeps all earlier pins. 100 renames from
/s0 to /s1 are in doubt for their 30 s while the session creates 30 files a second. It then creates 5,000 more in /s0.
Expected (S40): all succeed. With --control the creates during the 30 s are sync.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

RENAME_COUNT, TRICKLE_COUNT, FILE_COUNT = 100, 900, 5000


def detect_bug():
    with Cluster(2) as cluster:
        session = cluster.start_batch("--concurrency 1024")
        for path in ("/s1/first", *(f"/s0/source{index}" for index in range(RENAME_COUNT))):
            session.require_success("create", path=path)
        # The access counts must decay, so that the highest shard decides.
        time.sleep(3)
        # `fs batch` cannot run more than 1,024 requests ahead. Slower saves keep one of so few creates provisional.
        for replica in range(3):
            cluster.inject_fault("degrade-network --peers own-shard --max-delay-ms 60", 0, replica)
        cluster.inject_fault("drop vote --count 1000000", shard=0)
        for index in range(TRICKLE_COUNT):
            session.send_request("create", path=f"/s0/early{index}", durability="sync" if IS_CONTROL else "async")
            if index % 2 == 0 and index < 2 * RENAME_COUNT:
                session.send_request("rename", path=f"/s0/source{index // 2}", to=f"/s1/target{index}")
            if index == 2 * RENAME_COUNT + 30:
                cluster.inject_fault("pause", shard=1)
                cluster.inject_fault("restore-network", shard=0)
                for replica in range(3):
                    cluster.inject_fault("degrade-network --peers own-shard --max-delay-ms 60", 0, replica)
            time.sleep(1 / 30)
        counts = collections.Counter(session.read_reply().get("error", "ok") for _ in range(TRICKLE_COUNT + RENAME_COUNT))
        require(counts == {"ok": TRICKLE_COUNT, "ETIMEDOUT": RENAME_COUNT}, f"the first phase gave {counts}")
        cluster.inject_fault("restore-network", shard=0)
        counts = collections.Counter()
        for start in range(0, FILE_COUNT, 50):
            requests = [{"op": "create", "path": f"/s0/file{start + index}"} for index in range(50)]
            counts.update(reply.get("error", "ok") for reply in session.execute_requests(requests))
            if set(counts) != {"ok"}:
                print("creates on the healthy shard failed")
                break
        print(dict(counts))
        cluster.inject_fault("resume", shard=1)
        return counts["ok"] != FILE_COUNT


run_reproducer(detect_bug)
