# Bug: LOSS-9
# Seconds: 60
# Cores: 0.5
"""After `cluster resume`, a damaged block is repaired from a good copy that is within the retained log.

Replica 1 misses 20 entries, and replica 2 then fails for good. Replica 0 has one damaged block, of which replica 1
has a good copy. In the new era replica 1 refuses the log and asks for a snapshot. The snapshot waits for the repair,
and the repair for replica 1 to catch up, so the shard never serves. With --control no block is damaged.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, create_files, damage_marker, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        assert not create_files(session, range(100)), "the creation of the files failed"
        time.sleep(3)
        cluster.inject_fault("kill", 1)
        assert not create_files(session, range(100, 110)), "the creation of the files failed"
        time.sleep(4)
        cluster.inject_fault("kill", 2)
        cluster.inject_fault("kill", 0)
        if not IS_CONTROL:
            damage_marker(cluster.get_disk_path(0), b"marker-0000050-")
        cluster.inject_fault("power-on", 0)
        cluster.inject_fault("power-on", 1)
        time.sleep(2)
        result = cluster.run_command("cluster resume --accept-data-loss --timeout 30", False)
        print_event("cluster resume exited with", result.returncode, result.stdout, result.stderr)
        replies = Session(cluster, 15).execute_requests([{"op": "stat", "path": path} for path in ("/f1", "/f50")])
        print_event("errors of stat on an intact and on the damaged file:", [reply.get("error") for reply in replies])
        print(cluster.format_status(), cluster.run_command("cluster discard-damage --shard 0", False).stdout)
        return int(not all(reply["ok"] for reply in replies))


run_reproducer(main)
