# Bug: LOSS-12
# Seconds: 80
# Cores: 0.5
"""A running session without handles is evicted, because an `open` that timed out has left a handle on the server.

An `open` times out during a flush stall and is saved afterwards. The session has no handle. It then idles for 75 s.
Expected (limits.md, Sessions): a client without open handles keeps a usable session after any silence.
With --control the call that times out is a `setattr`.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(2) as cluster:
        # The name is on shard 0 and the inode on shard 1, so the path resolves during the stall.
        cluster.run_command("fs create /s1/file")
        cluster.run_command("fs mv /s1/file /s0/file")
        session = cluster.start_batch("--timeout 2")
        session.require_success("create", path="/s1/first")
        cluster.inject_fault("stall-flush", 1)
        reply = session.execute_request(
            **({"op": "setattr", "size": 1} if IS_CONTROL else {"op": "open"}), path="/s0/file"
        )
        cluster.inject_fault("resume-flush", 1)
        require(reply.get("error") == "ETIMEDOUT", f"expected ETIMEDOUT, got {reply}")
        session.require_success("create", path="/s1/second")
        print("fsync after the stall:", session.execute_request("fsync"))
        time.sleep(75)
        replies = [session.execute_request("create", path=path) for path in ("/s1/third", "/s0/fourth")]
        print("creates after 75 s of idleness:", replies)
        return not all(reply["ok"] for reply in replies)


run_reproducer(detect_bug)
