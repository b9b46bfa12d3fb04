# Bug: WRONG-21
# Seconds: 5
# Cores: 1
"""A cluster that an earlier release restored is grown by a shard that the original added after the backup.

Expected: the added shard repeats no inode id of the original. With --control the deployment.toml of the restored
cluster keeps `first_inode_number`, which earlier releases did not write.
"""

import re

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def add_shard_with_inodes(cluster):
    cluster.run_command("cluster add-shards 1")
    requests = [{"op": "mkdir", "path": f"/d{index}", "shard": 1} for index in range(100)]
    return {reply["id"] for reply in cluster.run_batch(requests)}


def run_scenario():
    original, restored = Cluster("original"), Cluster("restored")
    original.run_command("cluster up --shards 1 --capacity-gib 1")
    original.run_command("cluster backup monday")
    original_ids = add_shard_with_inodes(original)
    original.run_command("cluster down")
    restored.run_command("cluster restore monday")
    restored.run_command("cluster down")
    if not IS_CONTROL:
        path = restored.directory / "deployment.toml"
        text, count = re.subn(r"first_inode_number = \d+\n", "", path.read_text())
        require(count == 1, f"{path} has no first_inode_number")
        path.write_text(text.replace("format_version = 3", "format_version = 1"))
    restored.run_command("cluster up")
    repeated_ids = original_ids & add_shard_with_inodes(restored)
    restored.run_command("cluster down")
    print(f"{len(repeated_ids)} of {len(original_ids)} ids are repeated: {sorted(repeated_ids)[:3]}")
    return repeated_ids


run_reproducer(run_scenario)
