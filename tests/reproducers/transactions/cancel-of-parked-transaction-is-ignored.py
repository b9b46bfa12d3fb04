# Bug: LOSS-4
# Seconds: 70
# Cores: 1
"""A timed-out mutation that its shard has not executed is cancelled and has no effect.

Shard 1 is down. A rename from shard 0 to shard 1 times out while it waits for its first fetch, so no shard has
prepared it. The client sends `Cancel` to shard 0, which serves throughout.

Expected: shard 0 saves the rename as lost, fsync says so, and the session can go on using shard 0.
With the bug: the leader takes the `Cancel` for a retransmission and extends the deadline of the parked rename. So
fsync reports an unknown outcome, the session's 4,096th further mutation on shard 0 and all later ones fail, and the
rename executes when shard 1 returns. It then moves a file that was created long after the cancellation, and deletes
the target.
With --control the rename is omitted.
"""

import time

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer
from transactions_support import Cluster

CREATE_COUNT = 4200


def main():
    with Cluster(shard_count=2, options="--allow-faults") as cluster:
        session, other = cluster.start_session(timeout_s=5), cluster.start_session()
        session.require_success("create", path="/s0/source")
        target_id = session.require_success("create", path="/s1/target")["id"]
        session.require_success("stat", path="/s1/target")
        cluster.run_command("fault kill --shard 1 --replica all")
        if not IS_CONTROL:
            reply = session.execute_request("rename", path="/s0/source", to="/s1/target")
            if reply.get("error") != "ETIMEDOUT":
                raise TriggerNotReached(f"the rename returned {reply}")
        time.sleep(35)
        fsync_reply = session.execute_request("fsync")
        print("fsync 35 s after the timeout:", fsync_reply)

        failure = None
        for index in range(CREATE_COUNT):
            reply = session.execute_request("create", path=f"/s0/file{index}")
            if not reply["ok"]:
                failure = f"create {index + 1} on shard 0 returned {reply}"
                break
        print(failure or f"{CREATE_COUNT} creates on shard 0 succeeded")

        other.require_success("unlink", path="/s0/source")
        source_id = other.require_success("create", path="/s0/source")["id"]
        cluster.run_command("fault power-on --shard 1 --replica all")
        time.sleep(5)
        ids = [other.execute_request("stat", path=path).get("id") for path in ("/s0/source", "/s1/target")]
        print(f"ids of source and target after shard 1 returned: {ids}, expected {[source_id, target_id]}")
        return int(failure is not None or ids != [source_id, target_id])


run_reproducer(main)
