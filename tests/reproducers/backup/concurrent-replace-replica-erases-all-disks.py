# Bug: LOSS-1
# Race: the commands must reach the agent together
# Seconds: 40
# Cores: 1
"""`cluster replace-replica` runs at the same time for every replica of one shard, and the agent is paused for one
second while the commands verify the disks.

Expected: a replica is erased only while all its peers are healthy, so the shard keeps its files.
With --control the commands run one after another, each with the same pause.
"""

import json
import os
import pathlib
import signal
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

FILE_COUNT, MAX_ROUND_COUNT = 200000, 5


def replace_replicas(cluster, agent_pid, indexes):
    processes = [
        cluster.start_command(f"cluster replace-replica --shard 0 --replica {index} --timeout 15") for index in indexes
    ]
    time.sleep(0.03)
    os.kill(agent_pid, signal.SIGSTOP)
    try:
        time.sleep(1)
    finally:
        os.kill(agent_pid, signal.SIGCONT)
    print([process.communicate()[0].strip() for process in processes])


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    cluster.run_command(
        "import - /data",
        input="".join(json.dumps({"path": f"f{index}", "kind": "file"}) + "\n" for index in range(FILE_COUNT)),
    )
    server_pid = cluster.get_replica(0, 0)["pid"]
    agent_pid = int(pathlib.Path(f"/proc/{server_pid}/stat").read_text().rpartition(")")[2].split()[1])
    for _ in range(MAX_ROUND_COUNT):
        for indexes in [[0], [1], [2]] if IS_CONTROL else [[0, 1, 2]]:
            replace_replicas(cluster, agent_pid, indexes)
        result = cluster.run_command("fs ls /data --timeout 15", False, is_quiet=True)
        if len(result.stdout.split()) != FILE_COUNT:
            print(f"`fs ls /data` lists {len(result.stdout.split())} of {FILE_COUNT} files: {result.stderr}")
            cluster.run_command("cluster status", False)
            cluster.run_command("cluster resume", False)
            return True


run_reproducer(run_scenario)
