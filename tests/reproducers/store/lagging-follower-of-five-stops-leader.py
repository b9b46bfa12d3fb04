# Bug: HANG-1
# Race: the snapshot must not fit, which depends on the progress of compaction
# Seconds: 90
# Cores: 2
"""A shard of five keeps serving while one replica is down and another lags.

The disks are 52% full. Replica 4 is down, and replica 3 returns from an absence that exceeds the retained log. Its
snapshot does not fit beside its old tree, and it formats only once every member answers. The leader keeps that
snapshot pinned, so chmod calls, which add no data, fill the leader's disk. Every mutation then times out. With
--control replica 3 stays down.
"""

import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, create_files, print_event, start_cluster

FILE_COUNT = 32000


def main():
    with start_cluster("--shards 1 --replicas 5 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        cluster.inject_fault("kill", 4)
        assert not create_files(session, range(FILE_COUNT)), "the creation of the files failed"
        assert wait_until(
            lambda: len({replica["flushed_lsn"] for replica in cluster.get_status()["replicas"][:4]}) == 1, 30
        ), "a follower is behind"
        time.sleep(3)
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        cluster.inject_fault("kill", 3)
        for start in range(0, 2 * FILE_COUNT, 50):
            if start == 3000 and not IS_CONTROL:
                cluster.inject_fault("power-on", 3)
            requests = [
                {"op": "setattr", "path": f"/f{index % FILE_COUNT}", "mode": "600"}
                for index in range(start, start + 50)
            ]
            errors = {reply.get("error") for reply in session.execute_requests(requests)} - {None, "ENOSPC"}
            if errors:
                break
        print_event(f"{start + 50} chmod calls; errors: {errors}")
        reply = Session(cluster, 30).execute_request("unlink", path="/f0")
        print_event("unlink with a timeout of 30 s:", reply)
        print(cluster.format_status())
        return 0 if reply["ok"] else 1


run_reproducer(main)
