# Bug: WRONG-98
# Seconds: 10
# Cores: 1
"""A user with a limit of one inode owns /s1/old. The flushes of shard 1 stall. Client A unlinks the file; that is executed
but not saved, so A gets no reply. Client B creates /s1/new for the same user with async durability. Then A dies, and the
shard loses power and the unlink.

Expected (semantics.md, `dependency`): B's create succeeds only because of A's unsaved unlink, so it waits or is refused.
With --control A sends no unlink.
"""

import json
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

USER = {"uid": 1000, "gid": 1000, "groups": []}


def shows_bug():
    with Cluster(2) as cluster:
        cluster.run_command("fs chmod 777 /s1")
        cluster.run_command("quota set --user 1000 --inodes 1")
        remover, creator = cluster.start_batch(), cluster.start_batch()
        remover.require_success("create", path="/s1/old", caller=USER)
        # Each session gets its ids and its position on shard 1 now.
        creator.require_success("create", path="/s1/of-root")
        cluster.inject_fault("flush-stall", 1)
        if not IS_CONTROL:
            remover.send_request("unlink", path="/s1/old", caller=USER)
            require(remover.read_reply(0.3) is None, "the unlink returned during the flush stall")
        creator.send_request("create", path="/s1/new", caller=USER, durability="async")
        early_reply = creator.read_reply(1)
        print(f"the create during the flush stall: {early_reply}")
        remover.kill_process()
        cluster.inject_fault("power-loss --strategy lose-all", 1)
        cluster.inject_fault("power-on", 1)
        if early_reply is None:
            print(f"the create after the power loss: {creator.read_reply()}")
        print(f"fsync: {creator.execute_request('fsync')}")
        time.sleep(1)
        names = creator.require_success("readdir", path="/s1")["names"]
        quota = json.loads(cluster.run_command("quota show --json").stdout)["quotas"][0]
        print(f"names: {names}; the user has {quota['inodes']} of {quota['max_inodes']} inodes")
        has_leaked = bool(early_reply and early_reply["ok"] and "old" in names)
        if has_leaked:
            print("the create returned although it depends on another client's unsaved unlink, which is lost")
        return has_leaked


run_reproducer(shows_bug)
