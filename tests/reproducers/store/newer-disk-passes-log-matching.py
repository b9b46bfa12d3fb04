# Bug: LOSS-22
# Race: the restored shard must reuse the terms of the newer disk, whose replica must win the election
# Seconds: 70
# Cores: 1
"""A newer disk that returns after a restore passes log matching, and its replica then serves the abandoned history.

All disks are restored from a copy, and the shard saves a new file before anybody runs `accept-rollback`. Replica 2 then
starts on its disk from before the restore, whose log has other entries at the same positions, and further ones.
Expected: the shard lists only the new file, or serves nothing. With --control it keeps its restored disk.
"""

import shutil

from reproducer import IS_CONTROL, run_reproducer, run_shell, wait_until
from store_support import print_event, start_cluster


def main():
    with start_cluster("--shards 1 --capacity-gib 1") as cluster:
        disks = cluster.directory / "disks"

        def run_with_file(name):
            cluster.run_command("cluster up")
            cluster.run_command(f"fs create /{name}")
            assert wait_until(cluster.is_healthy, 20, 0.2), "the shard is not healthy"
            cluster.run_command("cluster down")

        cluster.run_command("cluster down")
        run_shell(f"cp -a {disks} older")
        for index in range(2):
            run_with_file(f"newer{index}")
        shutil.move(disks, "newer")
        shutil.move("older", disks)
        run_with_file("saved")
        if not IS_CONTROL:
            shutil.move("newer/s0r2.disk", cluster.get_disk_path(2))
        cluster.run_command("cluster up", check=False)
        result = cluster.run_command("fs ls / --timeout 10", check=False)
        print_event(f"names: {result.stdout.split()} {result.stderr}")
        print(cluster.format_status())
        return result.returncode == 0 and result.stdout.split() != ["saved"]


run_reproducer(main)
