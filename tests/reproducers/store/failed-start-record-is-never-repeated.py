# Bug: HANG-64
# Seconds: 20
# Cores: 0.5
"""A start record that could not be created on a full filesystem is not written once there is space again.

The next ordinary restart of the shard counts as a restore, and serves nothing while another shard is down.
Expected: shard 0 serves after its restart. With --control the filesystem has space during the upgrade.
"""

import pathlib
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell
from store_support import fill_filesystem


def main():
    run_shell("mkdir volume; mount -t tmpfs -o size=600m tmpfs volume")
    cluster = Cluster("volume/cluster")
    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults")
    cluster.run_command("fs create /saved")
    cluster.run_command("cluster down")
    # Earlier releases wrote no records.
    run_shell("rm -r volume/cluster/starts")
    if not IS_CONTROL:
        fill_filesystem(pathlib.Path("volume"))
    cluster.run_command("cluster up --allow-faults")
    time.sleep(1)
    run_shell("rm -f volume/filler")
    time.sleep(5)
    cluster.run_command("fs create /later")
    for action, shard in (("kill", 1), ("kill", 0), ("power-on", 0)):
        cluster.run_command(f"fault {action} --shard {shard} --replica all")
    exit_code = cluster.run_command("fs --timeout 10 stat /saved", check=False).returncode
    cluster.run_command("cluster status", check=False)
    return exit_code != 0


run_reproducer(main)
