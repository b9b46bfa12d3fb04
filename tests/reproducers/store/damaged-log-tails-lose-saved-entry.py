# Bug: LOSS-21
# Seconds: 10
# Cores: 0.5
"""Log damage above the watermark counts as a torn write, so two damaged followers of five lose a saved entry.

The leader and two followers save a create and stop. The last frames of both followers' logs become zeros, and the four
followers start before the leader, whose disk is intact.
Expected: the shard waits for the leader, and the file exists. With --control no log is damaged.
"""

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, erase_log_tail, print_event, start_cluster

NAME = "marker-of-the-saved-file"


def main():
    with start_cluster("--shards 1 --replicas 5 --capacity-gib 1 --allow-faults") as cluster:
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        session = Session(cluster)
        reply = session.execute_request("create", path="/early")
        assert reply["ok"], f"the first create failed: {reply}"
        for index in (3, 4):
            cluster.inject_fault("kill", index)
        assert session.execute_request("create", path=f"/{NAME}").get("saved"), "the second create failed"
        cluster.inject_fault("kill", "all")
        session.kill_process()
        for index in [] if IS_CONTROL else (1, 2):
            erase_log_tail(cluster.get_disk_path(index), NAME)
        for index in range(1, 5):
            cluster.inject_fault("power-on", index)
        wait_until(lambda: cluster.get_status()["leader"] is not None, 10, 0.2)
        cluster.inject_fault("power-on", 0)
        reply = Session(cluster).execute_request("stat", path=f"/{NAME}")
        print_event("stat of the saved file:", reply)
        print(cluster.format_status())
        return not reply["ok"]


run_reproducer(main)
