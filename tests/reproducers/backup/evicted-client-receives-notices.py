# Bug: SECURITY-4
# Seconds: 10
# Cores: 0.5
"""A client watches a directory, and the operator evicts it.

Expected: the session is unusable, so it does not learn the names that are created after `cluster evict` returned.
With --control the session asks for the watch only after its eviction.
"""

import json
import re
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, run_reproducer, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1 --allow-faults")
    cluster.run_command("fs mkdir /watched --shard 0")
    session = Session(cluster)
    # `cluster status` names the client of a transaction that is in doubt.
    cluster.run_command("fault drop decision --shard 1 --replica all --message-count 1000")
    session.send_request("mkdir", path="/other", shard=1)

    def find_client():
        return re.search(r" c(\d+)#", cluster.run_command("cluster status", is_quiet=True).stdout)

    match = wait_until(find_client, 10)
    assert match, "the status names no client"
    client_id = match[1]
    cluster.run_command("fault restore-network --shard 1 --replica all")
    assert session.read_reply()["ok"], "mkdir failed"
    watch = None if IS_CONTROL else session.execute_request("watch", path="/watched")
    cluster.run_command(f"cluster evict --client {client_id}")
    watch = watch or session.execute_request("watch", path="/watched")
    assert session.execute_request("stat", path="/watched").get("error") == "ESHUTDOWN", "the session is not evicted"
    time.sleep(5)
    cluster.run_command("fs create /watched/after-eviction")
    reply = session.execute_request("events", handle=watch["handle"], timeout_ms=2000) if watch["ok"] else watch
    print(reply)
    return "after-eviction" in json.dumps(reply)


run_reproducer(run_scenario)
