# Bug: OTHER-69
# Seconds: 20
# Cores: 0.5
"""All shards start on moved files, and shard 1 on an older copy. `cluster resume` times out on shard 0 and does not name the rollback.

Shard 0 now waits for the final answer of shard 1, and `wait_for_all_shards` examines the shards in order.
Expected: the command fails at once with the rollback of shard 1. With --control only shard 1 starts on copies.
"""

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import print_event, start_cluster


def shows_bug():
    with start_cluster("--shards 2 --capacity-gib 1") as cluster:
        disks, copy = cluster.directory / "disks", cluster.directory / "copy"
        cluster.run_command("cluster down")
        run_shell(f"mkdir {copy}; cp --sparse=always {disks}/s1r*.disk {copy}")
        cluster.run_command("cluster up")
        cluster.run_command("fs mkdir --shard 1 /directory")
        cluster.run_command("cluster down")
        run_shell(f"mv {copy}/* {disks}")
        if not IS_CONTROL:
            run_shell(f"rm -r {cluster.directory}/starts")
        cluster.run_command("cluster up --timeout 3", False)
        require(wait_until(lambda: "restored from an older copy" in cluster.format_status(), 20), "shard 1 reports no rollback")
        result = cluster.run_command("cluster resume --timeout 10", False)
        print_event(result.stderr)
        return "restored from an older copy" not in result.stderr


run_reproducer(shows_bug)
