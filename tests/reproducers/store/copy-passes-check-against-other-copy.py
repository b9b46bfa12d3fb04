# Bug: LOSS-54
# Seconds: 25
# Cores: 1
"""Two of three shards start on older copies. Shard 2 detects that, but answers the check of shard 1 from its copy.

Shard 1 therefore serves its copy, and no status or log names its loss. It continues to serve once shard 2 has its current
disks back, which know the lost LSNs (O11, S29). Shard 2 then takes the new transactions of shard 1 for retired ones.
Expected: shard 1 reports its rollback. With --control only shard 1 starts on a copy.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

UP_COMMAND = "cluster up --allow-faults --timeout 5"


def has_rollback(cluster, shard):
    return any(replica.get("rollback") for replica in cluster.get_status(shard)["replicas"])


def shows_bug():
    with start_cluster("--shards 3 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        pattern = "s1r*.disk" if IS_CONTROL else "s[12]r*.disk"
        for shard in range(3):
            cluster.run_command(f"fs mkdir --shard {shard} /s{shard}")
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/{pattern} {copy}")
        cluster.run_command(UP_COMMAND)
        session = Session(cluster, concurrency=512)
        replies = session.execute_requests([{"op": "create", "path": f"/s1/f{index}"} for index in range(30000)])
        assert all(reply["ok"] for reply in replies)
        session.require_success("rename", path="/s1/f0", to="/s2/f0")
        session.kill_process()
        # The decision retires within a second.
        time.sleep(2)

        cluster.run_command("cluster down")
        run_shell(f"mv {disks}/{pattern} {current}; mv {copy}/* {disks}")
        cluster.run_command(UP_COMMAND, False)
        if not IS_CONTROL:
            require(wait_until(lambda: has_rollback(cluster, 2), 30), "shard 2 reports no rollback")
            print_event(cluster.format_status())
            cluster.inject_fault("kill", "all", shard=2)
            run_shell(f"mv {current}/s2r*.disk {disks}")
            cluster.inject_fault("power-on", "all", shard=2)
            print_event("shard 2 lists:", cluster.run_command("fs ls /s2").stdout)
        is_detected = wait_until(lambda: has_rollback(cluster, 1), 30)
        session = Session(cluster, 10 if not is_detected else 1)
        reply = session.execute_request("stat", path="/s1/f1")
        print_event("shard 1 reports a rollback:", is_detected, "stat of a saved file:", reply)
        if not is_detected:
            session.require_success("create", path="/s1/new")
            print_event("rename to shard 2:", session.execute_request("rename", path="/s1/new", to="/s2/new"))
            # The operator notices the loss, and puts the current disks of shard 1 back too.
            cluster.inject_fault("kill", "all", shard=1)
            run_shell(f"mv {current}/s1r*.disk {disks}")
            cluster.inject_fault("power-on", "all", shard=1)
            print_event("stat of the create that the copy confirmed:", Session(cluster).execute_request("stat", path="/s1/new"))
        return not is_detected


run_reproducer(shows_bug)
