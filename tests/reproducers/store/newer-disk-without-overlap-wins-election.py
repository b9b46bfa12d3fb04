# Bug: LOSS-22
# Race: the replica on the newer disk must win the election
# Seconds: 30
# Cores: 1
"""A disk from before a restore brings back the abandoned history if its log no longer has the restored positions.

All disks are restored from a copy, and the shard saves a new file before anybody runs `accept-rollback`. Replica 2 then
starts on its disk from before the restore, whose log has wrapped since the copy.
Expected: the shard has the new file, or serves nothing. With --control replica 2 keeps its restored disk.
"""

import shutil

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import Session, print_event, start_cluster

# Their values exceed the log of 64 MiB.
WRITE_COUNT = 5000


def main():
    with start_cluster("--shards 1 --capacity-gib 1") as cluster:
        disks = cluster.directory / "disks"

        def stop_healthy_cluster():
            require(wait_until(cluster.is_healthy, 20, 0.2), "the shard is not healthy")
            cluster.run_command("cluster down")

        stop_healthy_cluster()
        run_shell(f"cp -a {disks} older")
        cluster.run_command("cluster up")
        stop_healthy_cluster()
        cluster.run_command("cluster up")
        session = Session(cluster)
        session.execute_requests(
            [
                {"op": "setxattr", "path": "/", "name": "user.a", "value": str(index).ljust(15000, "x")}
                for index in range(WRITE_COUNT)
            ]
        )
        session.kill_process()
        stop_healthy_cluster()
        shutil.move(disks, "newer")
        shutil.move("older", disks)
        cluster.run_command("cluster up")
        cluster.run_command("fs create /saved")
        stop_healthy_cluster()
        if not IS_CONTROL:
            shutil.move("newer/s0r2.disk", cluster.get_disk_path(2))
        cluster.run_command("cluster up --timeout 10", check=False)
        error = Session(cluster, 10).execute_request("stat", path="/saved").get("error")
        print_event("stat of the saved file:", error)
        print(cluster.format_status())
        return error == "ENOENT"


run_reproducer(main)
