# Bug: LOSS-86
# Seconds: 10
# Cores: 1
"""After `cluster restore` and a create on shard 1, a consumer repeats `changelog register`, as it may at each start.

Expected: it reads the create, or a `gap` whose `shards` names shard 1. With --control it does not register
again.
"""

from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event


def main():
    cluster, restored = Cluster(), Cluster("restored")
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1", is_quiet=True)
    for command in ("fs mkdir --shard 1 /s1", "changelog register index", "cluster backup backup", "cluster down"):
        cluster.run_command(command, is_quiet=True)
    restored.run_command("cluster restore backup", is_quiet=True)
    restored.run_command("fs create /s1/missed")
    if not IS_CONTROL:
        restored.run_command("changelog register index")
    records = restored.read_changelog("index")
    print_event([(record["op"], record.get("name") or record.get("shards")) for record in records])
    is_hidden = not any(record.get("name") == "missed" or 1 in record.get("shards", []) for record in records)
    print_event(f"a change of shard 1 has neither a record nor a gap: {is_hidden}")
    return is_hidden


run_reproducer(main)
