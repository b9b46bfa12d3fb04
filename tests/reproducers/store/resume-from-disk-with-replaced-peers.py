# Bug: HANG-38
# Seconds: 20
# Cores: 0.5
"""`cluster resume` works if a majority runs and one member has data, even if that one does not know the others.

The disk of replica 2 is copied, and `drain-machine` then replaces both its peers. All disks are lost, and replica 2 starts
on the copy, which names only the removed members. With --control no member is replaced.
"""

import os
import pathlib

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell, wait_until


def main():
    cluster = Cluster()
    inventory_option = cluster.start_agents(5)
    cluster.run_command(f"cluster up --shards 1 --max-witnesses 0 --capacity-gib 1 --allow-faults {inventory_option}")
    cluster.run_command("fs touch /saved")
    cluster.run_command("cluster transfer-leader --shard 0 --replica 2")
    cluster.run_command("fault kill --shard 0 --replica 2")
    run_shell(f"cp --sparse=always {cluster.get_disk_path(0, 2)} copy")
    cluster.run_command("fault power-on --shard 0 --replica 2")
    for index in () if IS_CONTROL else (0, 1):
        machine_index = int(next(pathlib.Path().glob(f"cluster-agent*/**/s0r{index}.disk")).parts[0][-1])
        cluster.run_command(f"cluster drain-machine 127.0.0.{machine_index + 1}:7400")
    indexes = [replica["index"] for replica in cluster.get_shards()[0]["replicas"]]
    assert indexes == ([0, 1, 2] if IS_CONTROL else [2, 3, 4]), f"the members are {indexes}"
    cluster.run_command("fault kill --shard 0 --replica all")
    for index in indexes:
        os.truncate(cluster.get_disk_path(0, index), 0)
    run_shell(f"cp --sparse=always copy {cluster.get_disk_path(0, 2)}")
    cluster.run_command("fault power-on --shard 0 --replica all")

    def has_every_answer():
        return all(replica["role"] != "down" for replica in cluster.get_shards()[0]["replicas"])

    assert wait_until(has_every_answer, 20), "a replica did not start"
    if cluster.run_command("cluster resume --accept-data-loss --timeout 20", check=False).returncode != 0:
        cluster.run_command("cluster status", check=False)
        return True
    for index in indexes:
        cluster.run_command(f"cluster transfer-leader --shard 0 --replica {index}")
        if cluster.run_command("fs ls /").stdout.split() != ["saved"]:
            return True
    return False


run_reproducer(main)
