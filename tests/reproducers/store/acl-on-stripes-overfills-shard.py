# Bug: HANG-137
# Seconds: 70
# Cores: 2
"""Directories have stripe 0 on shard 0 and a hidden stripe on shard 1. Shard 1 is full, and refuses creates with `ENOSPC`.
A user sets a large ACL on each directory, as `setfacl -R` does. Each hidden stripe stores a copy.

Expected (semantics.md, Full disks; store.md, Freeing space): shard 1 keeps its reserve, and so still serves removals.
With --control the directories are not striped, and are on shard 1.
"""

import itertools

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer
from transactions_support import build_large_acl

DIRECTORY_COUNT = 4000
BATCH_SIZE = 16


def detect_bug():
    with Cluster(2, options="--replicas 1") as cluster:
        session = cluster.start_batch(f"--timeout 10 --concurrency {BATCH_SIZE}")
        paths = [f"/s0/d{index}" for index in range(DIRECTORY_COUNT)]
        layout = {"shard": 1} if IS_CONTROL else {"shard": 0, "stripes": 2}
        assert all(it["ok"] for it in session.execute_requests([{"op": "mkdir", "path": path, **layout} for path in paths]))
        cluster.inject_fault("host-full", 1)
        for file_count in itertools.count():
            reply = session.execute_request("create", path=f"/s1/f{file_count}", xattrs=[["user.fill", "x" * 16000]])
            if not reply["ok"]:
                break
        assert reply["error"] == "ENOSPC", reply
        acl = build_large_acl()
        for start in range(0, DIRECTORY_COUNT, BATCH_SIZE):
            requests = [{"op": "setxattr", "path": path, **acl} for path in paths[start : start + BATCH_SIZE]]
            if errors := {it["error"] for it in session.execute_requests(requests) if not it["ok"]}:
                break
        print(f"setxattr succeeded on {start} directories, and then gave {errors}")
        session.kill_process()
        reply = cluster.start_batch("--timeout 30").execute_request("unlink", path="/s1/f0")
        print(f"unlink: {reply}")
        if not reply["ok"]:
            print("the full shard serves no removal")
        return not reply["ok"]


run_reproducer(detect_bug)
