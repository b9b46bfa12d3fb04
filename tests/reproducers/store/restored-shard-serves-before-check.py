# Bug: WRONG-6
# Race: a request must arrive before the other shard's answer
# Seconds: 15
# Cores: 1
"""A shard that was restored from an older copy serves nothing while a shard that knows better runs.

Shard 0 runs throughout, and has taken part in a transaction with shard 1 after the copy. A client's requests are
pending when shard 1 starts on the copy. The shard answers them before it has the answer of shard 0: a saved file
gives ENOENT.
With --control shard 1 restarts on its current disks.
"""

import concurrent.futures
import subprocess
import threading
import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, print_event, start_cluster

ATTEMPT_COUNT = 12


def copy_disks(cluster, source_suffix, target_suffix):
    for index in range(3):
        path = cluster.get_disk_path(index, 1)
        subprocess.run(["cp", f"{path}{source_suffix}", f"{path}{target_suffix}"], check=True)


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --allow-faults") as cluster:
        cluster.run_command("fs mkdir /d --shard 1")
        cluster.run_command("fs touch /d/old")
        cluster.run_command("cluster down")
        copy_disks(cluster, "", ".old")
        cluster.run_command("cluster up --allow-faults")
        cluster.run_command("fs touch /d/saved")
        cluster.run_command("fs mkdir /d/remote --shard 0")
        time.sleep(1)
        cluster.inject_fault("kill", "all", 1)
        copy_disks(cluster, "", ".current")
        for attempt in range(ATTEMPT_COUNT):
            cluster.inject_fault("power-on", "all", 1)
            assert Session(cluster).execute_request("stat", path="/d/saved")["ok"], "shard 1 did not start"
            cluster.inject_fault("kill", "all", 1)
            copy_disks(cluster, "", ".current")
            if not IS_CONTROL:
                copy_disks(cluster, ".old", "")
            sessions = [Session(cluster, 2) for _ in range(8)]
            threading.Timer(0.3, cluster.inject_fault, ["power-on", "all", 1]).start()
            with concurrent.futures.ThreadPoolExecutor(len(sessions)) as executor:
                errors = list(
                    executor.map(
                        lambda session: session.execute_request("stat", path="/d/saved").get("error"), sessions
                    )
                )
            print_event(f"attempt {attempt}: errors of stat on the saved file: {errors}")
            if "ENOENT" in errors:
                print(cluster.format_status())
                return 1
            for session in cluster.sessions:
                session.kill_process()
            cluster.inject_fault("kill", "all", 1)
            if not IS_CONTROL:
                copy_disks(cluster, ".current", "")
        return 0


run_reproducer(main)
