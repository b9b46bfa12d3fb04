# Bug: OTHER-21
# Seconds: 10
# Cores: 0.5
"""`fault freeze --at POINT` is ended by `fault thaw` before the server reaches the point. A cross-shard mkdir follows.

Expected (faults.md: a fault on a running cluster lasts until the command in the column "Ended by"): the mkdir
succeeds.
With --control the freeze has no crash point.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(shard_count=2, options="--replicas 1") as cluster:
        cluster.inject_fault("freeze" if IS_CONTROL else "freeze --at transaction.decision-executed", shard=1)
        print(cluster.inject_fault("thaw", shard=1).stdout.strip())
        reply = cluster.start_batch("--timeout 3").execute_request("mkdir", path="/s0/new", shard=1)
        status = cluster.run_command("cluster status", check=False).stdout
        print(reply, status, sep="\n")
        return "frozen" in status


run_reproducer(detect_bug)
