# Bug: LOSS-9
# Seconds: 45
# Cores: 0.5
"""A damaged block is repaired if it has one good copy within the leader's retained log, also in a new era.

Replica 1 misses 20 entries, and replica 2 then loses its disk. Replica 0 has one flipped bit in the block of /f50,
of which replica 1 has a good copy. The operator runs `cluster resume`, and replica 2 returns empty. In the new era
replica 1 asks for a snapshot, so the leader assumes that it has no good copy and sends one without the damaged
range. That erases the last copy of /f50.
With --control `cluster resume` is left out.
"""

import os
import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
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
        damage_marker(cluster.get_disk_path(0), b"marker-0000050-")
        cluster.inject_fault("power-on", 0)
        cluster.inject_fault("power-on", 1)
        time.sleep(2)
        result = cluster.run_command("cluster discard-damage --shard 0")
        print_event("before:", result.stdout)
        if not IS_CONTROL:
            result = cluster.run_command("cluster resume --accept-data-loss --timeout 10", False)
            print_event("cluster resume exited with", result.returncode, result.stdout, result.stderr)
        os.truncate(cluster.get_disk_path(2), 0)
        cluster.inject_fault("power-on", 2)
        assert wait_until(cluster.is_healthy, 30), "the shard did not recover"
        replies = Session(cluster, 15).execute_requests([{"op": "stat", "path": path} for path in ("/f1", "/f50")])
        print_event("errors of stat on /f1 and /f50:", [reply.get("error") for reply in replies])
        print_event("after:", cluster.run_command("cluster discard-damage --shard 0", False).stdout)
        print(cluster.format_status())
        return int(not all(reply["ok"] for reply in replies))


run_reproducer(main)
