# Bug: LOSS-32
# Seconds: 10
# Cores: 1
"""`cluster resume --accept-data-loss` forces a shard that lacks a leader only for a moment, and loses a saved file.

Replica 2 is excluded, and replica 1 restarts on an empty disk. Replica 0, which has the file, is down when the
command starts, and returns 1 s later.
Expected: the shard has the file. With --control replica 0 returns before the command.
"""

import threading
import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --disk simulated --capacity-gib 1") as cluster:

        def get_replica(index):
            return cluster.get_status()["replicas"][index]

        cluster.inject_fault("power-off", 2)
        require(wait_until(lambda: get_replica(2).get("is_excluded"), 15), "replica 2 was not excluded")
        cluster.run_command("fs create /saved")
        for index in (0, 1):
            cluster.inject_fault("kill", index)
        cluster.inject_fault("power-on --disk empty", 1)
        cluster.inject_fault("power-on", 2)
        require(wait_until(lambda: get_replica(2)["role"] == "restarting", 15), "replica 2 did not start")
        if IS_CONTROL:
            cluster.inject_fault("power-on", 0)
        start_time = time.monotonic()
        command = threading.Thread(target=cluster.run_command, args=("cluster resume --accept-data-loss", False))
        command.start()
        if not IS_CONTROL:
            time.sleep(1)
            cluster.inject_fault("power-on", 0)
        has_returned = wait_until(lambda: get_replica(0)["role"] not in ("down", "recovering", None), 15)
        return_s = time.monotonic() - start_time
        command.join()
        require(has_returned and return_s < 2.5, f"replica 0 returned after {return_s:.1f} s")
        error = Session(cluster).execute_request("stat", path="/saved").get("error")
        print_event("stat of the saved file:", error)
        require(error in (None, "ENOENT"), "the shard does not serve")
        return error == "ENOENT"


run_reproducer(main)
