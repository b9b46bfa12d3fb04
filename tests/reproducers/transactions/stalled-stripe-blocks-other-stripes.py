# Bug: HANG-13
# Seconds: 70
# Cores: 1
"""An outage of another stripe blocks a create for about 50 ms.

A directory has 4 stripes. The disks of shard 2, which neither begins nor decides a chmod, complete no flush. One
client calls chmod on the directory, and the call times out after 2 s. Another client creates and unlinks a name on
stripe 0.

Expected: the calls on stripe 0 stay fast. The limit here is 1 s for one call.
With the bug: the chmod locks all stripes again after every wound, each time for 100 ms longer, for as long as its
client runs.
With --control the chmod is omitted.
"""

import itertools
import time

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster

DURATION_S = 60


def main():
    with Cluster(shard_count=4, options="--disk simulated") as cluster:
        session, owner = cluster.start_session(), cluster.start_session(timeout_s=2)
        session.require_success("mkdir", path="/d", stripes=4)
        for index in itertools.count():
            path = f"/d/f{index}"
            session.require_success("create", path=path)
            if session.require_success("stat", path=path)["shard"] == 0:
                break
        time.sleep(2)
        cluster.run_command("fault flush-stall --shard 2 --replica all")
        if not IS_CONTROL:
            print("chmod:", owner.execute_request("setattr", path="/d", mode="750"))
        latencies, deadline = [], time.monotonic() + DURATION_S
        for op in itertools.cycle(["unlink", "create"]):
            start_time = time.monotonic()
            if start_time > deadline:
                break
            session.require_success(op, path=path)
            latencies.append(time.monotonic() - start_time)
            time.sleep(0.01)
        print(
            f"{len(latencies)} calls on stripe 0 in {DURATION_S} s; maximum {max(latencies):.2f} s; last five:",
            [round(latency, 2) for latency in latencies[-5:]],
        )
        cluster.run_command("fault resume-flush --shard 2 --replica all")
        return int(sum(latency > 1 for latency in latencies) >= 5)


run_reproducer(main)
