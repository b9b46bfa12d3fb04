# Bug: LOSS-8
# Race: the pause must come before replica 0 answers
# Seconds: 45
# Cores: 1
"""`cluster resume` continues from the most advanced running replica, and loses nothing that it holds.

Replicas 3 and 4 of five are cut off and excluded, and 0, 1 and 2 save 2,500 files. Replica 1 restarts on an old
disk. While it receives its snapshot, 0 and 2 lose power, and only 0 returns, with all data. `cluster resume`
forces 0 and 1, and 0 pauses for 1 s at that moment. Replica 1 joins without its answer, and must not form a quorum with
3 and 4, whose era would erase the history of 0. With --control replica 0 does not pause.
"""

import threading
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, create_files, print_event, start_cluster

FILE_COUNT = 2500


def count_starts(cluster):
    return sum(map(cluster.read_log(0).count, ["server started", "overrides the restart rule"]))


def delay_next_start(cluster, start_count, has_paused):
    if wait_until(lambda: count_starts(cluster) > start_count, 40, 0.002):
        cluster.inject_fault("pause", 0)
        has_paused.set()
        time.sleep(1)
        cluster.inject_fault("resume", 0)


def main():
    with start_cluster("--shards 1 --replicas 5 --disk simulated --capacity-gib 1") as cluster:
        session = Session(cluster)
        cluster.run_command("cluster transfer-leader --shard 0 --replica 2")
        assert session.execute_request("create", path="/early")["ok"], "the first create failed"
        for index in (3, 4):
            cluster.inject_fault("partition", index)
        assert session.execute_request("create", path="/before-copy")["ok"], "the second create failed"
        cluster.inject_fault("save-disk", 1)
        assert wait_until(
            lambda: sum(bool(replica.get("is_excluded")) for replica in cluster.get_status()["replicas"]) == 2, 15
        ), "replicas 3 and 4 were not excluded"
        assert not create_files(session, range(FILE_COUNT), prefix="/saved"), "a create failed"
        # The leader archives no more log than the size of its tree.
        change = {"op": "setxattr", "path": "/saved0", "name": "user.a"}
        changes = [{**change, "value": f"{index:015000}"} for index in range(2 * FILE_COUNT)]
        assert all(reply["ok"] for reply in session.execute_requests(changes)), "a setxattr failed"
        session.kill_process()
        time.sleep(2)
        cluster.inject_fault("power-loss", 1)
        cluster.inject_fault("power-on --disk old --freeze-at snapshot.chunk-received", 1)
        require(
            wait_until(lambda: cluster.get_status()["replicas"][1].get("is_frozen"), 10), "replica 1 got no snapshot"
        )
        for index in (0, 2):
            cluster.inject_fault("power-loss", index)
        cluster.inject_fault("thaw", 1)
        cluster.inject_fault("power-on", 0)
        cluster.inject_fault("restore-network", "all", check=False)
        time.sleep(3)
        print(cluster.format_status())
        require(cluster.get_status()["leader"] is None, "the shard did not stop")

        has_paused = threading.Event()
        if not IS_CONTROL:
            threading.Thread(target=delay_next_start, args=(cluster, count_starts(cluster), has_paused)).start()
        result = cluster.run_command("cluster resume --accept-data-loss --timeout 30", False)
        print_event("cluster resume exited with", result.returncode, result.stdout, result.stderr)
        time.sleep(5)
        require(IS_CONTROL or has_paused.is_set(), "replica 0 was not paused")
        reply = Session(cluster).execute_request("readdir", path="/")
        assert reply["ok"], f"readdir failed: {reply}"
        found_count = sum(name.startswith("saved") for name in reply["names"])
        print_event(f"{found_count} of {FILE_COUNT} saved files exist")
        print(cluster.format_status(), cluster.read_log(0)[-700:])
        return int(found_count < FILE_COUNT)


run_reproducer(main)
