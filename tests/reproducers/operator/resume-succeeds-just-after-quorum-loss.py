# Bug: WRONG-117
# Expected failure: `cluster resume` exited with 0, but the shard serves nothing
# Seconds: 10
# Cores: 0.5
"""Two of three machines are killed, and `cluster resume --accept-data-loss` runs at once. The leader has not stepped down yet, so
the command prints "every shard has a leader" and exits with 0, although no majority runs.

Expected: it exits with 0 only if the shard serves. With --control, the command runs 2 s later.
"""

import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def test_resume():
    cluster = Cluster()
    cluster.run_command(f"cluster up {cluster.start_agents(3)} --shards 1 --capacity-gib 1")
    followers = [replica for replica in cluster.get_shards()[0]["replicas"] if replica["role"] == "follower"]
    for replica in followers:
        cluster.kill_agent(int(replica["address"].split(":")[0].split(".")[3]) - 1)
    time.sleep(2 if IS_CONTROL else 0.05)
    exit_code = cluster.run_command("cluster resume --accept-data-loss --timeout 3", check=False).returncode
    assert cluster.run_command("fs --timeout 2 create /file", check=False).returncode
    if exit_code == 0:
        print("`cluster resume` exited with 0, but the shard serves nothing")
    return exit_code == 0


run_reproducer(test_resume)
