# Bug: LOSS-58
# Race: the copies must elect a leader before a vote request of the returned disk arrives
# Seconds: 20
# Cores: 1
"""A shard on older copies waits for a stopped shard. One current disk returns, and the copies serve without any acceptance.

The current disks began an era after the copy, as after an upgrade or a move of the files. The returning disk passes its term to the
copies, and its vote requests are lost. The copies elect a leader in that era, take it for one that fences the newer disks,
and stop waiting. They deny saved files, and confirm a create that is lost when the other current disks return.
Expected: the shard serves nothing until shard 1 has answered (S1, S10, O11). With --control the current disks began no era.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster


def shows_bug():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/s0r*.disk {copy}")
        if not IS_CONTROL:
            run_shell(f"rm -r {cluster.directory}/starts")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs create /saved")
        time.sleep(3)

        for shard in (0, 1):
            cluster.inject_fault("kill", "all", shard)
        run_shell(f"mv {disks}/s0r*.disk {current}; mv {copy}/* {disks}")
        cluster.inject_fault("power-on", "all")
        require(wait_until(lambda: "waits for shard 1" in cluster.format_status(), 20), "shard 0 does not wait")

        cluster.inject_fault("kill", 0)
        run_shell(f"mv {current}/s0r0.disk {disks}")
        cluster.inject_fault("power-on", 0)
        cluster.inject_fault("drop vote-request --count 4", 0)
        time.sleep(3)
        print_event(cluster.format_status())
        session = Session(cluster, 3)
        stat_reply = session.execute_request("stat", path="/saved")
        create_reply = session.execute_request("create", path="/confirmed")
        print_event("stat of the saved file:", stat_reply, "create:", create_reply)
        return stat_reply.get("error") == "ENOENT" or create_reply["ok"]


run_reproducer(shows_bug)
