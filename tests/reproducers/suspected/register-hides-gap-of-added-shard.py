# Bug: LOSS-86
# Seconds: 25
# Cores: 1
"""A consumer registers while `add-shards` is about to open a shard. Files are then created there, and the consumer
registers again, as it may at each start.

Expected: it reads those creates, or a `gap`. With --control it does not register again.
"""

import os
import pathlib
import signal

from interrupted_growth_support import start_slow_command
from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from suspected_helpers import Cluster, print_event


def main():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}", is_quiet=True)
    command = start_slow_command("cluster add-shards 1 --cluster cluster")
    require(wait_until(lambda: cluster.list_server_pids(1), 60), "shard 1 did not start")
    (path,) = pathlib.Path().glob("cluster-agent0/deployments/*/register.bin")
    content = path.read_bytes()
    require(wait_until(lambda: path.read_bytes() != content, 60, 0), "the opening did not begin")
    os.killpg(command.pid, signal.SIGSTOP)
    require("not open" in cluster.run_command("cluster status", False, is_quiet=True).stdout, "shard 1 is open")
    cluster.run_command("changelog register index")
    os.killpg(command.pid, signal.SIGCONT)
    require(command.wait() == 0, "`add-shards` failed")
    for arguments in ("fs mkdir --shard 1 /s1", "fs create /s1/missed"):
        cluster.run_command(arguments)
    if not IS_CONTROL:
        cluster.run_command("changelog register index")
    cluster.run_command("fs create /s1/later")
    records = cluster.read_changelog("index")
    print_event([(record["op"], record.get("name") or record.get("shards")) for record in records])
    is_hidden = not any(record.get("name") == "missed" or record["op"] == "gap" for record in records)
    print_event(f"the create has neither a record nor a gap: {is_hidden}")
    return is_hidden


run_reproducer(main)
