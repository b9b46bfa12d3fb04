# Bug: CRASH-1
# Race: shard 2 must stop before the lost vote is repeated
# Seconds: 10
# Cores: 1
"""No sequence of valid calls may crash a server.

A rename onto /s1/latest has the participants 0, 1 and 2. One vote is lost, and shard 2 is then paused for about 2 s,
so the rename waits on shard 1 before its prepare. Meanwhile another client archives and replaces /s1/latest 30
times. Each version has an ACL of 16,000 bytes.

Expected: the rename completes when shard 2 resumes.
With the bug: each 20 ms the waiting task adds the current target to its lock set. Its prepare stores all those
inodes, exceeds the 256 KiB limit of a log entry, and the leader of shard 1 panics.
With --control the name is replaced after the pause.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster, build_large_acl

LARGE_ACL = build_large_acl()


def main():
    with Cluster(shard_count=3, options="--allow-faults") as cluster:
        mover, writer = cluster.start_session(), cluster.start_session()
        mover.require_success("create", path="/s0/source")
        mover.require_success("create", path="/s2/first")
        mover.require_success("rename", path="/s2/first", to="/s1/latest")
        time.sleep(3)
        pids = cluster.find_server_pids()
        cluster.run_command("fault drop vote --shard 0 --replica leader")
        mover.send_request("rename", path="/s0/source", to="/s1/latest")
        time.sleep(0.08)
        for replica in range(3):
            cluster.stop_process(pids[2, replica])
        time.sleep(0.4)
        if IS_CONTROL:
            time.sleep(1.5)
            cluster.resume_processes()
            time.sleep(1)
        for index in range(30):
            writer.require_success("rename", path="/s1/latest", to=f"/s1/version{index}")
            writer.require_success("create", path="/s1/latest")
            writer.require_success("setxattr", path="/s1/latest", **LARGE_ACL)
            time.sleep(0.04)
        cluster.resume_processes()
        print("rename:", mover.receive_reply())
        print("panics:", cluster.list_panics())
        return int(bool(cluster.list_panics()))


run_reproducer(main)
