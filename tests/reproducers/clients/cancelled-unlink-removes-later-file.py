# Bug: LOSS-4
# Seconds: 15
# Cores: 0.5
"""A healthy leader ignores the cancellation of a timed-out call that waits for another shard, and executes it later.

/s0/output has its inode on shard 1, which loses power. `unlink /s0/output` times out. Shard 0 is healthy and
receives the cancellation for 10 s. The same session then moves the name aside and creates a new /s0/output, which is
saved. Shard 1 returns.
Expected (semantics.md, fsync): the unlink had not executed when it was cancelled, so it has no effect.
With --control the leadership of shard 0 is transferred after the timeout, so no attempt is waiting when a
cancellation arrives.
"""

import json
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def detect_bug():
    with Cluster(2) as cluster:
        cluster.run_command("fs create /s1/output")
        cluster.run_command("fs mv /s1/output /s0/output")
        session = cluster.start_batch("--timeout 2")
        session.require_success("create", path="/s0/first")
        cluster.inject_fault("power-off", 1)
        reply = session.execute_request("unlink", path="/s0/output")
        require(reply.get("error") == "ETIMEDOUT", f"expected ETIMEDOUT, got {reply}")
        if IS_CONTROL:
            leader = json.loads(cluster.run_command("cluster status --json", check=False).stdout)["shards"][0]["leader"]
            cluster.run_command(f"cluster transfer-leader --shard 0 --replica {(leader + 1) % 3}")
        time.sleep(10)
        session.require_success("rename", path="/s0/output", to="/s0/output.old")
        print("create of the new /s0/output:", session.require_success("create", path="/s0/output"))
        cluster.inject_fault("power-on", 1)
        fsync_replies = []

        def has_outcome():
            fsync_replies.append(session.execute_request("fsync"))
            return all(entry["outcome"] == "lost" for entry in fsync_replies[-1].get("unsaved", []))

        assert wait_until(has_outcome, 60), "the outcome stays unknown"
        names = cluster.start_batch().require_success("readdir", path="/s0")["names"]
        print(f"fsync: {fsync_replies[-1]}\n/s0 has {names}")
        return "output" not in names


run_reproducer(detect_bug)
