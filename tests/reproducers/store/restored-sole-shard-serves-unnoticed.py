# Bug: LOSS-23
# Expected failure: stat of the saved file: ENOENT
# Seconds: 10
# Cores: 0.5
"""The only shard of a cluster serves from an older copy of its disks, although nobody has accepted the loss.

Expected: it serves nothing, or has the saved file. With --control it keeps its current disks.
"""

from reproducer import IS_CONTROL, run_reproducer, run_shell
from store_support import Session, print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1") as cluster:
        disks = cluster.directory / "disks"
        cluster.run_command("cluster down")
        run_shell(f"cp -a {disks} older")
        cluster.run_command("cluster up")
        cluster.run_command("fs create /saved")
        cluster.run_command("cluster down")
        if not IS_CONTROL:
            run_shell(f"mv older/* {disks}")
        cluster.run_command("cluster up --timeout 20", check=False)
        error = Session(cluster).execute_request("stat", path="/saved").get("error")
        print_event("stat of the saved file:", error)
        return error == "ENOENT"


run_reproducer(main)
