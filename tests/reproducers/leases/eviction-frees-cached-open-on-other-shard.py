# Bug: LOSS-81
# Race: the session must learn of its eviction within 1 s after the open
# Seconds: 75
# Cores: 0.5
"""A session that one shard has evicted loses a file that it has just opened from its cache on another shard.

The session has an open file on shard 1, and its keepalives to that shard are lost for 65 s. It then opens
/s0/input from its cache. Its next call on shard 1 fails with `ESHUTDOWN`. Another client then removes /s0/input.
Expected (client.md, Errors): "An evicted session keeps its open files on the shards that have not evicted it, until
they are closed." With --control the session has --no-leases.
"""

import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(2) as cluster:
        cluster.run_command("fs create /s0/input /s1/other")
        session = cluster.start_batch("--no-leases" if IS_CONTROL else "")
        other_handle = session.require_success("open", path="/s1/other")["handle"]
        inode_id = int(session.require_success("stat", path="/s0/input")["id"])
        cluster.inject_fault("drop statfs --message-count 1000000", shard=1)
        time.sleep(65)
        if not IS_CONTROL:
            cluster.lease_file(session, "/s0/input")
        session.require_success("open", path="/s0/input")
        reply = session.execute_request("fstat", handle=other_handle)
        require(reply.get("error") == "ESHUTDOWN", f"shard 1 has not evicted the session: {reply}")
        cluster.run_command("fs rm /s0/input")
        time.sleep(3)
        with flushline.Client(cluster.cluster_directory, uses_leases=False) as client:
            try:
                print(client.stat(inode_id))
                return False
            except FileNotFoundError:
                print("the open file on shard 0 is freed")
                return True


run_reproducer(detect_bug)
