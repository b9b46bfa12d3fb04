# Bug: LOSS-19
# Race: the kill must come between two renames
# Seconds: 10
# Cores: 1
"""`cluster restore` is killed as its first disk gets its final name. The operator repeats it, and after a refusal runs
`cluster up`.

Expected: one of the two commands gives the restored cluster, or both refuse. None serves an empty namespace.
With --control the restore is killed a moment later, when deployment.toml exists.
"""

import time

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def run_scenario():
    original, restored = Cluster("original"), Cluster("restored")
    original.run_command("cluster up --shards 3 --replicas 1 --capacity-gib 1")
    original.run_command("fs mkdir /data")
    original.run_command("cluster backup monday")
    original.run_command("cluster down")
    process = restored.start_command("cluster restore monday --replicas 3")
    path = restored.directory / ("deployment.toml" if IS_CONTROL else "disks/s0r0.disk")
    require(wait_until(path.exists, 30, 0), f"{path.name} did not appear")
    process.kill()
    time.sleep(2)
    require(IS_CONTROL or not (restored.directory / "deployment.toml").exists(), "the kill came too late")
    commands = ("cluster restore monday --replicas 3", "cluster up")
    if any(restored.run_command(command, check=False).returncode == 0 for command in commands):
        names = restored.run_command("fs ls /").stdout.split()
        print(f"the restored root has {names}")
        return names != ["data"]


run_reproducer(run_scenario)
