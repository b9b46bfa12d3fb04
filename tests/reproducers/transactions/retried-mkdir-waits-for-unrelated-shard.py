# Bug: HANG-32
# Race: the stat must wound the mkdir while its vote is lost
# Seconds: 20
# Cores: 0.5
"""One mkdir between shards 1 and 2 is in doubt, because shard 2 is down. A mkdir between shards 0 and 1 is aborted
once.

The abort is a wound: its vote is lost twice while a stat of the parent waits.
Expected: the second mkdir shares no name, inode or failed shard with the first, so it succeeds.
With --control shard 2 is down too, but has no mkdir in doubt.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def detect_bug():
    with Cluster(shard_count=3) as cluster:
        first, second, reader = (cluster.start_batch("--timeout 10") for _ in range(3))
        first.require_success("mkdir", path="/s2/first", shard=1)
        second.require_success("mkdir", path="/s0/first", shard=1)
        reader.require_success("stat", path="/s0")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.inject_fault("drop vote --count 100000", shard=1)
            first.send_request("mkdir", path="/s2/in-doubt", shard=1)
            require(
                wait_until(lambda: "#" in cluster.run_command("cluster status", check=False).stdout, 5),
                "no mkdir is in doubt",
            )
        cluster.inject_fault("power-off", shard=2)
        cluster.inject_fault("restore-network", shard=1)
        second.require_success("mkdir", path="/s0/not-aborted", shard=1)
        time.sleep(2)
        cluster.inject_fault("drop vote --count 2", shard=0)
        start_time = time.monotonic()
        second.send_request("mkdir", path="/s0/aborted-once", shard=1)
        time.sleep(0.05)
        reader.require_success("stat", path="/s0")
        time.sleep(2)
        print(cluster.run_command("cluster status", check=False).stdout)
        reply = second.read_reply()
        print(f"mkdir after {time.monotonic() - start_time:.1f} s: {reply}")
        return not reply["ok"]


run_reproducer(detect_bug)
