# Bug: WRONG-21
# Seconds: 5
# Cores: 1
"""A shard is added after a backup. The backup is restored, and the restored cluster is grown to the same size.

Expected: the restored cluster repeats no inode id that the original granted after the cut.
With --control the shard is added before the backup.
"""

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def create_inodes(cluster, directory):
    requests = [{"op": "mkdir", "path": directory, "shard": 1}] + [
        {"op": "create", "path": f"{directory}/f{index}"} for index in range(99)
    ]
    return {reply["id"] for reply in cluster.run_batch(requests)}


def run_scenario():
    original, restored = Cluster("original"), Cluster("restored")
    original.run_command("cluster up --shards 1 --capacity-gib 1")
    commands = ["cluster backup monday", "cluster add-shards 1"]
    for command in reversed(commands) if IS_CONTROL else commands:
        original.run_command(command)
    original_ids = create_inodes(original, "/before")
    original.run_command("cluster down")
    restored.run_command("cluster restore monday")
    if len(restored.get_shards()) < 2:
        restored.run_command("cluster add-shards 1")
    repeated_ids = original_ids & create_inodes(restored, "/after")
    print(f"{len(repeated_ids)} of {len(original_ids)} ids are repeated: {sorted(repeated_ids)[:3]}")
    return repeated_ids


run_reproducer(run_scenario)
