# Bug: OTHER-1
# Seconds: 80
# Cores: 0.5
"""A `close` that fails with EAGAIN ("not executed") cannot be repeated, and the unlinked file is never reclaimed.

Expected: the repeated close succeeds, or the shard reclaims the file within 75 s. With --control there is no outage.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def detect_bug():
    with Cluster() as cluster:
        session, observer = cluster.start_batch("--timeout 2"), cluster.start_batch()
        inode_count = observer.require_success("statfs")["inode_count"]
        session.require_success("create", path="/s0/file")
        handle = session.require_success("open", path="/s0/file")["handle"]
        session.require_success("unlink", path="/s0/file")
        if not IS_CONTROL:
            cluster.inject_fault("kill")
            time.sleep(0.5)
            reply = session.execute_request("close", handle=handle)
            require(not reply["ok"], "the close succeeded during the outage")
            print("close during the outage:", reply)
            cluster.inject_fault("power-on")
            observer.require_success("statfs")
        print("close:", session.execute_request("close", handle=handle))
        is_reclaimed = wait_until(lambda: observer.require_success("statfs")["inode_count"] == inode_count, 75, 1)
        print("the file is reclaimed:", is_reclaimed)
        return not is_reclaimed


run_reproducer(detect_bug)
