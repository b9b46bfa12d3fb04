# Bug: LOSS-23
# Seconds: 10
# Cores: 0.5
"""A shard that is restored from an older copy serves, if it had no grant and no cross-shard operation after the copy.

Shard 1 saves an extended attribute after the copy. Shard 0 keeps its current disks.
Expected: shard 1 serves nothing, or has the attribute. With --control it also takes part in a cross-shard mkdir.
"""

import time

from reproducer import IS_CONTROL, run_reproducer, run_shell
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 2 --capacity-gib 1") as cluster:
        cluster.run_command("fs mkdir /d --shard 1")
        # This session gets its grant before the copy.
        session = Session(cluster)
        assert session.execute_request("create", path="/d/file")["ok"], "the create failed"
        time.sleep(2)
        cluster.run_command("cluster down")
        run_shell(f"mkdir older; cp -a {cluster.directory}/disks/s1r* older")
        cluster.run_command("cluster up")
        reply = session.execute_request("setxattr", path="/d/file", name="user.a", value="1")
        assert reply.get("saved"), f"setxattr returned {reply}"
        if IS_CONTROL:
            cluster.run_command("fs mkdir /d/remote --shard 0")
        cluster.run_command("cluster down")
        run_shell(f"mv older/* {cluster.directory}/disks")
        cluster.run_command("cluster up --timeout 5", check=False)
        time.sleep(2)
        reply = Session(cluster, 5).execute_request("getxattr", path="/d/file", name="user.a")
        print_event("the saved attribute:", reply)
        return reply.get("error") == "ENODATA"


run_reproducer(main)
