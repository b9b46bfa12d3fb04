# Bug: HANG-86
# Seconds: 15
# Cores: 0.5
"""The block with the counters is damaged on all three replicas. Their first start without a start record, as after an upgrade,
begins an era, which skips inode numbers. The shard then serves nothing, because it cannot read the next number.

Expected: it serves the records that are not damaged, and creates files after `discard-damage`.
With --control the start record stays.
"""

import shutil
import time

from reproducer import IS_CONTROL, require, run_reproducer
from store_support import Session, create_files, damage_marker, start_cluster

FILE_COUNT = 1000


def main():
    with start_cluster("--shards 1 --replicas 3 --capacity-gib 1") as cluster:
        session = Session(cluster)
        assert not create_files(session, range(FILE_COUNT), 20), "the creation of the files failed"
        # The last inode precedes the counters, and these handles separate them from the transactions.
        replies = session.execute_requests([{"op": "open", "path": f"/f{index}"} for index in range(FILE_COUNT)])
        assert all(reply["ok"] for reply in replies), replies[0]
        assert not create_files(session, [FILE_COUNT], 20), "the creation of the last file failed"
        # An idle replica takes a checkpoint within 2 s.
        time.sleep(3)
        cluster.run_command("cluster down")
        session.kill_process()
        for replica in range(3):
            damage_marker(cluster.get_disk_path(replica), f"marker-{FILE_COUNT:07}-".encode())
        cluster.run_command("cluster up --timeout 10", False)
        reply = Session(cluster, 10).execute_request("stat", path="/f1")
        require(reply["ok"], "the checkpoints have put other records in the damaged block")
        cluster.run_command("cluster down")
        if not IS_CONTROL:
            shutil.rmtree(cluster.directory / "starts")
        cluster.run_command("cluster up --timeout 20", False)
        reply = Session(cluster, 20).execute_request("stat", path="/f1")
        print(reply, cluster.format_status())
        if not reply["ok"]:
            return True
        cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss")
        reply = Session(cluster).execute_request("create", path="/new")
        assert int(reply["id"]) > FILE_COUNT + 2, reply
        return False


run_reproducer(main)
