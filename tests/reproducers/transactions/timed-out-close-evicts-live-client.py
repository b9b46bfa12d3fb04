# Bug: LOSS-11
# Seconds: 140
# Cores: 0.5
"""A live client keeps its session and its open files, and a file is reclaimed at its last close.

A client has an unlinked file open on shard 0, and another file open on shard 1. Shard 1 is without power for longer
than the client's timeout, so the close of the second file returns ETIMEDOUT. The shard then serves again, and the
client keeps running.

Expected: the session stays usable, and its unlinked file on shard 0 stays open.
With the bug: the client neither repeats the close nor sends keepalives to shard 1. That shard evicts it after 60 s,
the next call on shard 1 ends the whole session, and 60 s later shard 0 deletes the file that is still open.
With --control the close follows the outage.
"""

import time

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer
from transactions_support import Cluster


def main():
    with Cluster(shard_count=2, options="--disk simulated") as cluster:
        session, observer = cluster.start_session(timeout_s=5), cluster.start_session()
        for path in ("/s0/unlinked", "/s1/file"):
            session.require_success("create", path=path)
        unlinked_handle = session.require_success("open", path="/s0/unlinked")["handle"]
        session.require_success("unlink", path="/s0/unlinked")
        handle = session.require_success("open", path="/s1/file")["handle"]
        usage_before = observer.require_success("statfs")

        cluster.run_command("fault power-loss --shard 1 --replica all")
        if not IS_CONTROL:
            reply = session.execute_request("close", handle=handle)
            print("close during the outage:", reply)
            if reply["ok"]:
                raise TriggerNotReached("the close succeeded")
        cluster.run_command("fault power-on --shard 1 --replica all")
        observer.require_success("stat", path="/s1/file")
        if IS_CONTROL:
            session.require_success("close", handle=handle)
        else:
            print("repeated close:", session.execute_request("close", handle=handle))
        print("stat after the outage:", session.execute_request("stat", path="/s1/file")["ok"])

        for _ in range(65):
            session.require_success("fstat", handle=unlinked_handle)
            time.sleep(1)
        reply = session.execute_request("create", path="/s1/later")
        print("create on shard 1 after 65 s of calls on shard 0:", reply)
        if reply["ok"]:
            return 0
        print("create on shard 0:", session.execute_request("create", path="/s0/later"))
        time.sleep(63)
        print("fstat of the open unlinked file:", session.execute_request("fstat", handle=unlinked_handle))
        print("statfs before:", usage_before, "after:", observer.require_success("statfs"))
        return 1


run_reproducer(main)
