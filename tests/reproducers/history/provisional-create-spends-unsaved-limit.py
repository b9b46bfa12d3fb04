# Bug: WRONG-98
# Seconds: 10
# Cores: 1
"""A user is at a limit of one inode. The flushes of the only shard stall. An operator raises the limit, which is executed but
not saved. The user creates a file with async durability. Then the operator's command dies, and the shard loses power.

Expected (semantics.md, `dependency`; quotas.md, Dependency): the create gets no reply before the new limit is saved.
With --control the operator sends nothing.
"""

import json
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

USER = {"uid": 1000, "gid": 1000, "groups": []}


def shows_bug():
    with Cluster(1) as cluster:
        cluster.run_command("fs chmod 777 /s0")
        cluster.run_command("quota set --user 1000 --inodes 1")
        session = cluster.start_batch("--no-leases")
        session.require_success("create", path="/s0/old", caller=USER)
        cluster.inject_fault("flush-stall")
        if not IS_CONTROL:
            command = cluster.start_command("quota set --user 1000 --inodes 100")
            time.sleep(0.5)
            require(command.poll() is None, "`quota set` returned during the flush stall")
            command.kill()
        session.send_request("create", path="/s0/new", caller=USER, durability="async")
        early_reply = session.read_reply(1)
        print(f"the create during the flush stall: {early_reply}")
        cluster.inject_fault("power-loss --strategy lose-all")
        cluster.inject_fault("power-on")
        if early_reply is None:
            print(f"the create after the power loss: {session.read_reply()}")
        print(f"fsync: {session.execute_request('fsync')}")
        quota = json.loads(cluster.run_command("quota show --json").stdout)["quotas"][0]
        print(f"the user has {quota['inodes']} of {quota['max_inodes']} inodes")
        has_leaked = bool(early_reply and early_reply["ok"] and quota["max_inodes"] == 1)
        if has_leaked:
            print("the create returned although it depends on an unsaved `quota set`, which is lost")
        return has_leaked


run_reproducer(shows_bug)
