# Bug: WRONG-118
# Seconds: 10
# Cores: 1
"""A user's sync mkdir in a popular directory of shard 1 creates an inode on shard 2. Shard 1 decides and replies, and its
decision for shard 2 is lost. The cluster's first quota then limits the user to one inode, and the user creates a file.

Expected (quotas.md, Bound and Excess): the mkdir returned before `quota set` began, so the create fails with `EDQUOT`.
With --control no decision is lost.
"""

import json
import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

USER = {"uid": 1000, "gid": 1000, "groups": []}


def shows_bug():
    with Cluster(3) as cluster:
        cluster.run_command("fs chmod 777 /s1")
        session = cluster.start_batch("--no-leases")
        session.require_success("mkdir", path="/s1/of-root", shard=2)
        if not IS_CONTROL:
            cluster.inject_fault("drop decision --count 100000", 1)
        # The shard of a popular directory decides its transactions.
        session.execute_requests([{"op": "readdir", "path": "/s1"}] * 200)
        session.send_request("mkdir", path="/s1/directory", shard=2, caller=USER)
        assert require(session.read_reply(3), "shard 1 did not decide the mkdir")["ok"]
        quota_command = cluster.start_command("quota set --user 1000 --inodes 1")
        try:
            quota_command.wait(5)
        except subprocess.TimeoutExpired:
            cluster.inject_fault("restore-network", 1)
        assert quota_command.wait() == 0
        session.send_request("create", path="/s1/file", caller=USER)
        reply = session.read_reply(3)
        cluster.inject_fault("restore-network", 1)
        print(f"the create: {reply or session.read_reply()}")
        session.require_success("stat", path="/s1/directory")
        quota = json.loads(cluster.run_command("quota show --json").stdout)["quotas"][0]
        print(f"the user has {quota['inodes']} inodes under a limit of {quota['max_inodes']}")
        return quota["inodes"] > quota["max_inodes"]


run_reproducer(shows_bug)
