# Bug: LOSS-21
# Seconds: 10
# Cores: 0.5
"""A shard of three takes damage to the last frame of both acknowledging logs for torn writes, and serves without it.

Expected: the shard serves nothing, or has the saved file. With --control no log is damaged.
"""

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, erase_log_tail, print_event, start_cluster

NAME = "marker-of-the-saved-file"


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        cluster.run_command("cluster transfer-leader --shard 0 --replica 0")
        session = Session(cluster)
        session.require_success("create", path="/early")
        cluster.inject_fault("kill", 2)
        assert session.execute_request("create", path=f"/{NAME}").get("saved"), "the second create failed"
        cluster.inject_fault("kill", "all")
        session.kill_process()
        for index in [] if IS_CONTROL else (0, 1):
            erase_log_tail(cluster.get_disk_path(index), NAME)
        cluster.inject_fault("power-on", "all")
        error = Session(cluster, 10).execute_request("stat", path=f"/{NAME}").get("error")
        print_event("stat of the saved file:", error)
        return error == "ENOENT"


run_reproducer(main)
