# Bug: HANG-11
# Race: shard 1 must stop between the fetch and the prepare
# Seconds: 40
# Cores: 0.5
"""A lock that blocks other calls must outlast only an outage of the deciding shard.

A rename has the participants 0, 1 and 2, and shard 2 decides. Shard 1 loses its quorum after it has answered the
fetch, so the prepare on shard 0 stays in doubt. A second client then renames the same file between shards 0 and 2,
which both serve.

Expected: shard 0 wounds the first rename, and the second one returns a definite result within about a second.
With the bug: no wound is sent for a waiting transaction, and the second rename times out.
With --control the first rename is omitted, and shard 1 has the same outage.
"""

import time

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer
from transactions_support import Cluster


def main():
    with Cluster(shard_count=3) as cluster:
        first, second = cluster.start_session(timeout_s=120), cluster.start_session()
        first.require_success("create", path="/s0/source")
        # The inode of /s2/target stays on shard 1.
        first.require_success("create", path="/s1/target")
        first.require_success("rename", path="/s1/target", to="/s2/target")
        time.sleep(3)
        leader, pids = cluster.get_status()[1]["leader"], cluster.find_server_pids()
        for replica in set(range(3)) - {leader}:
            cluster.stop_process(pids[1, replica])
        if not IS_CONTROL:
            first.send_request("rename", path="/s0/source", to="/s2/target")
        time.sleep(0.1)
        cluster.stop_process(pids[1, leader])
        status = cluster.run_command("cluster status", check=False).stdout
        if not IS_CONTROL and "for the decision of shard 2" not in status:
            raise TriggerNotReached(f"no transaction is in doubt:\n{status}")

        start_time = time.monotonic()
        second.send_request("rename", path="/s0/source", to="/s2/other")
        reply = second.receive_reply()
        print(f"rename between shards 0 and 2: {reply} after {time.monotonic() - start_time:.2f} s")
        if reply["ok"] or reply["error"] == "ENOENT":
            return 0
        print(cluster.run_command("cluster status", check=False).stdout)
        start_time = time.monotonic()
        reply = cluster.start_session().execute_request("stat", path="/s0/source")
        print(
            f"stat of the locked name during the same outage: ok={reply['ok']} after {time.monotonic() - start_time:.2f} s"
        )
        return 1


run_reproducer(main)
