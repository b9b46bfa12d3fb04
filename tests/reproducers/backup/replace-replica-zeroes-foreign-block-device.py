# Bug: LOSS-31
# Seconds: 15
# Cores: 1
"""`replace-replica` zeroes a block device whose identity names a replica of another cluster. It keeps a regular file
with the same content under another name.

Two disk links lead to block devices, which exchange their names as they can at a boot. One device is the only copy of
a stopped cluster. The operator replaces the replica that `cluster status` reports as foreign.
With --control the devices keep their names.
"""

import os
import subprocess

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until


def move_to_block_device(disk_path, name):
    """Returns an open descriptor of the device, which is detached when its last descriptor is closed."""
    image = os.path.abspath(f"{name}.image")
    os.rename(disk_path, image)
    device = subprocess.check_output(["losetup", "--find", "--show", image], text=True).strip()
    descriptor = os.open(device, os.O_RDONLY)
    subprocess.run(["losetup", "--detach", device], check=True)
    os.symlink(device, name)
    os.symlink(os.path.abspath(name), disk_path)
    return descriptor


def exchange_names(first, second):
    os.rename(first, "temporary")
    os.rename(second, first)
    os.rename("temporary", second)


def test_replacement():
    cluster, other = Cluster(), Cluster("other")
    for target, replica_count in (cluster, 3), (other, 1):
        target.run_command(f"cluster up --shards 1 --replicas {replica_count} --capacity-gib 1", is_quiet=True)
        target.run_command("fs mkdir /saved", is_quiet=True)
        target.run_command("cluster down", is_quiet=True)
    move_to_block_device(cluster.get_disk_path(0, 1), "sdb")
    move_to_block_device(other.get_disk_path(0, 0), "sdc")
    if not IS_CONTROL:
        exchange_names("sdb", "sdc")
    cluster.run_command("cluster up")
    role = "follower" if IS_CONTROL else "foreign"
    assert wait_until(lambda: cluster.get_replica(0, 1)["role"] == role, 20), f"s0r1 lacks the role {role}"
    cluster.run_command("cluster status")
    cluster.run_command("cluster replace-replica --shard 0 --replica 1", check=False)
    cluster.run_command("cluster down", is_quiet=True)
    if not IS_CONTROL:
        exchange_names("sdb", "sdc")
    other.run_command("cluster up --timeout 10", check=False)
    exists = other.run_command("fs stat /saved --timeout 5", check=False).returncode == 0
    other.run_command("cluster status", check=False)
    other.stop_processes()
    print(f"the saved directory of the other cluster exists: {exists}")
    return not exists


run_reproducer(test_replacement)
