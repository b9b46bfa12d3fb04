# Bug: OTHER-35
# Seconds: 3
# Cores: 0.5
"""A batch mkdir with "shard":4032 and two stripes succeeds on three shards, at an automatic position.

Expected (S33): EINVAL.
--control: the shard is 4033.
"""

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(3, disk="file") as cluster:
        reply = cluster.start_batch().execute_request("mkdir", path="/d", shard=4033 if IS_CONTROL else 4032, stripes=2)
        print(reply)
        return reply.get("error") != "EINVAL"


run_reproducer(main)
