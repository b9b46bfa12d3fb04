# Bug: LOSS-54
# Expected failure: ^stat of a saved file: ENOENT$
# Seconds: 20
# Cores: 1
"""Shards 0 to 2 of four start on older copies, and each is the only witness of the previous one.

Shard 2 reports its rollback and gets its current disks back, and then so does shard 1. Shard 0 has kept the answer of
shard 1's copy, and serves its own. Expected (O11): it reports its rollback too. With --control only it starts on a copy.
"""

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

UP_COMMAND = "cluster up --allow-faults --timeout 5"
FILE_COUNT = 30
# Shard 2 has no transaction with shard 0, which would make it a witness too.
PATHS = "/s0", "/s1", "/s1/s2"


def has_rollback(cluster, shard):
    return any(replica.get("rollback") for replica in cluster.get_status(shard)["replicas"])


def shows_bug():
    with start_cluster("--shards 4 --replicas 1 --capacity-gib 1 --allow-faults") as cluster:
        disks, copy, current = (cluster.directory / name for name in ("disks", "copy", "current"))
        pattern = "s0r0.disk" if IS_CONTROL else "s[012]r0.disk"
        for shard, path in enumerate(PATHS):
            cluster.run_command(f"fs mkdir --shard {shard} {path}")
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy} {current}; cp --sparse=always {disks}/{pattern} {copy}")
        cluster.run_command("cluster up --allow-faults")
        # Each process gets an id grant, which its shard reports to the next one.
        for index in range(FILE_COUNT):
            for path in PATHS:
                cluster.run_command(f"fs create {path}/f{index}")

        cluster.run_command("cluster down")
        run_shell(f"mv {disks}/{pattern} {current}; mv {copy}/* {disks}")
        cluster.run_command(UP_COMMAND, False)
        for shard in () if IS_CONTROL else (2, 1):
            require(wait_until(lambda shard=shard: has_rollback(cluster, shard), 30), f"shard {shard} has no rollback")
            cluster.inject_fault("kill", "all", shard)
            run_shell(f"mv {current}/s{shard}r0.disk {disks}")
            cluster.inject_fault("power-on", "all", shard)
        reply = Session(cluster, 10).execute_request("stat", path="/s0/f0")
        print_event(cluster.format_status())
        print("stat of a saved file:", reply.get("error"))
        return reply.get("error") == "ENOENT"


run_reproducer(shows_bug)
