"""A cluster of two stopped shards, of which shard 0 resumes only from the disk of a removed member."""

import os
import signal

from operator_support import Cluster
from reproducer import run_shell, wait_until


def get_pids(cluster, shard):
    """Returns `None` unless the agent of every member has answered."""
    pids = [replica["pid"] for replica in cluster.get_shards()[shard]["replicas"]]
    return pids if all(pids) else None


def start_stopped_cluster():
    """Returns the cluster, the disks of the removed members, and the pid of the paused server that shard 1 waits for."""
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 2 --capacity-gib 1 {cluster.start_agents(3)}")
    cluster.run_command("fs mkdir /saved --shard 1")
    cluster.run_command("cluster down")
    removed_disks = [cluster.get_disk_path(0, index) for index in range(3)]
    for disk in removed_disks:
        run_shell(f"cp --sparse=always {disk} {disk.name}")
    cluster.run_command("cluster up")
    for index in range(3):
        cluster.start_agent(index + 3)
        cluster.run_command(f"cluster add-machine 127.0.0.{index + 4}:7400")
        cluster.run_command(f"cluster drain-machine 127.0.0.{index + 1}:7400")
    members = [replica["index"] for replica in cluster.get_shards()[0]["replicas"]]
    cluster.run_command("cluster down")
    for index in members:
        cluster.get_disk_path(0, index).unlink()
    for disk in removed_disks:
        run_shell(f"mv {disk.name} {disk}")
    cluster.run_command("cluster up --timeout 1", check=False)
    assert wait_until(lambda: cluster.get_shards()[1]["leader"] is not None, 60), "shard 1 does not serve"
    paused_pid, *other_pids = wait_until(lambda: get_pids(cluster, 1), 60)
    os.kill(paused_pid, signal.SIGSTOP)
    for pid in other_pids:
        os.kill(pid, signal.SIGKILL)

    def count_restarting():
        return sum(replica["role"] == "restarting" for replica in cluster.get_shards()[1]["replicas"])

    assert wait_until(lambda: count_restarting() == 2, 60), "the killed servers do not wait for the paused one"
    return cluster, removed_disks, paused_pid
