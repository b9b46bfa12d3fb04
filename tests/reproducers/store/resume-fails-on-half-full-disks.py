# Bug: HANG-7
# Race: the snapshot must not fit, which depends on the progress of compaction
# Seconds: 100
# Cores: 2
"""`cluster resume --accept-data-loss` ends the wait of a shard with a running majority.

The disks are 55% full. Replica 2 is down for longer than the retained log, and replica 1 then fails for good. After
the resumption replica 2 needs a snapshot, which does not fit beside its old tree. It formats its disk only once
every peer has answered, so the shard never commits an entry. With --control the disks are 20% full.
"""

import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, create_files, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        file_count = 9000 if IS_CONTROL else 34000
        assert not create_files(session, range(file_count)), "the creation of the files failed"
        assert wait_until(
            lambda: (
                cluster.is_healthy()
                and len({replica["flushed_lsn"] for replica in cluster.get_status()["replicas"]}) == 1
            ),
            40,
        ), "a follower is behind"
        time.sleep(3)
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        cluster.inject_fault("kill", 2)
        assert not create_files(session, range(file_count, file_count + 2000)), "the creation of the files failed"
        time.sleep(3)
        cluster.inject_fault("kill", 1)
        cluster.inject_fault("power-on", 2)
        time.sleep(3)
        result = cluster.run_command("cluster resume --accept-data-loss --timeout 40", False)
        print_event("cluster resume exited with", result.returncode, result.stdout, result.stderr)
        reply = Session(cluster, 30).execute_request("create", path="/new")
        print_event("create with a timeout of 30 s:", reply)
        print(cluster.format_status(), cluster.read_log(2)[-600:])
        return 0 if reply["ok"] else 1


run_reproducer(main)
