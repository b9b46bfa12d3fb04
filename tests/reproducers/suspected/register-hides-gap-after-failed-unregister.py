# Bug: LOSS-86
# Seconds: 10
# Cores: 1
"""`changelog unregister` fails while shard 2 is down, and the consumer stays listed. It registers again at its start.

Expected: a consumer that exists keeps its cursor, so it reads its unread create on shard 1, or a `gap`.
With --control it does not register again.
"""

from reproducer import IS_CONTROL, require, run_reproducer
from suspected_helpers import Cluster, print_event


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 3 --replicas 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    for command in ("fs mkdir --shard 1 /s1", "changelog register index", "fs create /s1/unread"):
        cluster.run_command(command, is_quiet=True)
    cluster.inject_fault("kill", 2, 0)
    require(cluster.run_command("changelog unregister index --timeout 3", False).returncode, "`unregister` succeeded")
    cluster.inject_fault("power-on", 2, 0)
    require("index" in cluster.run_command("changelog status").stdout, "the consumer is not listed")
    if not IS_CONTROL:
        cluster.run_command("changelog register index")
    records = cluster.read_changelog("index")
    print_event([(record["op"], record.get("name") or record.get("shards")) for record in records])
    is_hidden = not any(record.get("name") == "unread" or record["op"] == "gap" for record in records)
    print_event(f"the unread create has neither a record nor a gap: {is_hidden}")
    return is_hidden


run_reproducer(main)
