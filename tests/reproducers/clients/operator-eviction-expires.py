# Bug: SECURITY-9
# Seconds: 145
# Cores: 0.5
"""An operator evicts a client whose cross-shard mkdir is in doubt and has timed out. The client then idles for 140 s.

Expected (limits.md, Sessions: "An eviction by an operator is permanent"): its next create is refused.
With --control the mkdir is resolved before the eviction.
"""

import re
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

IDLE_S = 140


def detect_bug():
    with Cluster(shard_count=2, disk="file") as cluster:
        session = cluster.start_batch("--timeout 2")
        session.require_success("mkdir", path="/s0/first", shard=1)
        cluster.inject_fault("drop decision --count 100000", shard=1)
        reply = session.execute_request("mkdir", path="/s0/second", shard=1)
        require(reply.get("error") == "ETIMEDOUT", f"mkdir returned {reply}")
        client_id = re.search(r" c(\d+)#", cluster.run_command("cluster status", check=False).stdout)[1]
        if IS_CONTROL:
            cluster.inject_fault("restore-network", shard=1)
            session.require_success("fsync")
        print(cluster.run_command(f"cluster evict --client {client_id}").stdout.strip())
        cluster.inject_fault("restore-network", shard=1)
        time.sleep(IDLE_S)
        reply = session.execute_request("create", path="/s0/after-eviction")
        names = cluster.run_command("fs ls /s0").stdout.split()
        print(f"create after {IDLE_S} s: {reply}; names: {names}")
        return "after-eviction" in names


run_reproducer(detect_bug)
