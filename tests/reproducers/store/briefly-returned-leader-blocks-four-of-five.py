# Bug: HANG-10
# Race: the leader must have an unsaved entry when it stops
# Seconds: 50
# Cores: 0.5
"""A shard continues if five of five replicas lose power and four return with data.

The leader loses power last, with one unsaved entry in its log. It returns together with two followers, answers their
restart queries and then fails for good. The other two followers return. Four replicas now run with every saved
entry, but two of them keep the position of the absent replica as their floor, and so never vote.
With --control the leader does not return at all.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --replicas 5 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster, 1)
        assert session.execute_request("create", path="/saved")["ok"], "the first create failed"
        leader = cluster.get_status()["leader"]
        followers = [index for index in range(5) if index != leader]
        for index in followers:
            cluster.inject_fault("kill", index)
        session.execute_request("unlink", path="/saved")
        cluster.inject_fault("kill", leader)
        session.kill_process()

        for index in followers[:2] + [leader] * (not IS_CONTROL):
            cluster.inject_fault("power-on", index)
        time.sleep(2)
        if not IS_CONTROL:
            replicas = cluster.get_status()["replicas"]
            require(
                replicas[leader]["flushed_lsn"] > replicas[followers[0]]["flushed_lsn"],
                "the leader has no unsaved entry",
            )
            cluster.inject_fault("kill", leader)
        for index in followers[2:]:
            cluster.inject_fault("power-on", index)
        reply = Session(cluster, 45).execute_request("create", path="/new")
        print_event("create with a timeout of 45 s:", reply)
        print(cluster.format_status())
        return 0 if reply["ok"] else 1


run_reproducer(main)
