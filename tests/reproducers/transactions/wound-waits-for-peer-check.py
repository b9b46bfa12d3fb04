# Bug: HANG-12
# Seconds: 40
# Cores: 0.5
"""A lock that blocks other calls must outlast only an outage of the deciding shard.

A chmod of a directory with 4 stripes is prepared on shards 0 and 1 when the whole cluster loses power. Shards 0, 1
and the deciding shard 3 return. Shard 2, a middle participant, stays down.

Expected: shard 3 aborts the chmod at the first wound, and names on stripes 0 and 1 are available.
With the bug: the abort waits for shard 2 to answer the rollback check, so every lookup and create on those stripes
times out.
With --control shard 3 does not restart.
"""

import time

from reproducer import IS_CONTROL, TriggerNotReached, run_reproducer, wait_until
from transactions_support import Cluster


def main():
    with Cluster(shard_count=4, options="--disk simulated") as cluster:
        owner, paths = cluster.start_session(), {}
        owner.require_success("mkdir", path="/d", stripes=4)
        for index in range(40):
            owner.require_success("create", path=f"/d/f{index}")
            paths[owner.require_success("stat", path=f"/d/f{index}")["shard"]] = f"/d/f{index}"
        time.sleep(3)
        cluster.run_command("fault flush-stall --shard 2 --replica all")
        owner.send_request("setattr", path="/d", mode="750")
        if not wait_until(
            lambda: cluster.run_command("cluster status", check=False).stdout.count("decision of shard 3") >= 2, 5
        ):
            raise TriggerNotReached("the chmod is not in doubt on two shards")
        owner.process.kill()
        restarted_shards = [0, 1] if IS_CONTROL else [0, 1, 3]
        for shard in [2, *restarted_shards]:
            cluster.run_command(f"fault power-loss --shard {shard} --replica all")
        for shard in restarted_shards:
            cluster.run_command(f"fault power-on --shard {shard} --replica all")
        for shard in (0, 1, 3):
            cluster.run_command(f"fs create /s{shard}/file")

        sessions, start_time = [cluster.start_session() for _ in range(2)], time.monotonic()
        sessions[0].send_request("stat", path=paths[0])
        sessions[1].send_request("unlink", path=paths[1])
        outcomes = [session.receive_reply().get("error", "ok") for session in sessions]
        print(
            f"stat of a name on stripe 0, unlink of one on stripe 1: {outcomes} after {time.monotonic() - start_time:.2f} s"
        )
        print(
            *(
                line
                for line in cluster.run_command("cluster status", check=False).stdout.splitlines()
                if "leader" in line or "wait" in line
            ),
            sep="\n",
        )
        return int(outcomes != ["ok", "ok"])


run_reproducer(main)
