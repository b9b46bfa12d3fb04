# Bug: WRONG-11
# Race: the reply must overtake the new map
# Seconds: 25
# Cores: 1
"""With a `topology.toml` from before `add-shards`, `statfs` omits the new shards and `mkdir --shard` refuses them.

The cluster has grown from 1 to 3 shards, and messages between shard 0 and its clients are delayed by up to 20 ms.
Expected (machines.md: an outdated map costs time but never a right answer): the totals of all three shards, and the
directory.
With --control the client has the current `topology.toml`.
"""

import collections
import json
import os
import shutil
import subprocess

from clients_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:

        def copy_client_files(source, name):
            os.mkdir(directory := os.path.join(cluster.directory, name))
            for file_name in ("topology.toml", "client.token"):
                shutil.copy(os.path.join(source, file_name), directory)
            return directory

        old_directory = copy_client_files(cluster.cluster_directory, "old")
        cluster.run_command("cluster add-shards 2")
        expected_bytes = json.loads(cluster.run_command("fs statfs").stdout)["capacity_bytes"]
        cluster.inject_fault("degrade-network --peers clients --max-delay-ms 20")
        failures = collections.Counter()
        for index in range(200):
            directory = copy_client_files(cluster.cluster_directory if IS_CONTROL else old_directory, f"client{index}")
            arguments = ["statfs"] if index % 2 else ["mkdir", "--shard", "2", f"/d{index}"]
            result = subprocess.run([BINARY, "fs", *arguments, "--cluster", directory], capture_output=True, text=True)
            if result.returncode:
                failures[f"{arguments[0]}: {result.stderr.strip()}"] += 1
            elif index % 2 and (actual_bytes := json.loads(result.stdout)["capacity_bytes"]) != expected_bytes:
                failures[f"statfs: capacity {actual_bytes}, expected {expected_bytes}"] += 1
        print("wrong answers in 100 calls of each command:", dict(failures))
        return bool(failures)


run_reproducer(detect_bug)
