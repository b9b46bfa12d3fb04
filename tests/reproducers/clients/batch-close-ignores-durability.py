# Bug: OTHER-18
# Seconds: 5
# Cores: 1
"""`fs batch` ignores the durability of a close: after an async open, a sync close returns before it is saved.

--control: the open is sync.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster() as cluster:
        session = cluster.start_batch()
        session.require_success("create", path="/s0/f")
        handle = session.require_success("open", path="/s0/f", durability="sync" if IS_CONTROL else "async")["handle"]
        reply = session.require_success("close", handle=handle, durability="sync")
        print(reply)
        return not reply["saved"]


run_reproducer(detect_bug)
