# Bug: LOSS-17
# Race: the partition must begin between two steps of fsck
# Seconds: 25
# Cores: 1
"""`fsck --repair` selects the leader of shard 1 and then waits for two paused replicas of shard 0. Meanwhile that
leader is partitioned from its followers, and a client creates one file and renames it to shard 0. The cluster is
idle during all scans.

Expected: fsck reports no damage of the intact namespace and corrects nothing, so the file keeps its name.
With --control there is no partition.
"""

import os
import re
import signal
import subprocess
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def count_connections(pid, address):
    output = subprocess.run(
        ["ss", "-Htnp", "state", "established", "dst", address], capture_output=True, text=True
    ).stdout
    return output.count(f"pid={pid},")


def build_partition_rules(leader_pid, follower_pids, ports):
    """Returns nftables rules that drop the packets of the connections between leader_pid and follower_pids, and new ones to ports."""
    output = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True).stdout
    owners = {(local, peer): int(pid) for local, peer, pid in re.findall(r":(\d+) +\S+:(\d+) .*pid=(\d+)", output)}
    pairs = [pair for pair, pid in owners.items() if pid == leader_pid and owners.get(pair[::-1]) in follower_pids]
    rules = "".join(
        f"tcp sport {source} tcp dport {target} drop\n" for pair in pairs for source, target in (pair, pair[::-1])
    )
    rules += "".join(f"tcp dport {port} tcp flags syn drop\n" for port in ports)
    return f"table inet partition {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 5 --capacity-gib 1")
    for shard, index in ((0, 2), (1, 1)):
        cluster.run_command(f"cluster transfer-leader --shard {shard} --replica {index}")
    session = Session(cluster)
    assert session.execute_request("mkdir", path="/job", shard=1)["ok"], "mkdir failed"
    assert session.execute_request("create", path="/job/first")["ok"], "create failed"
    shards = cluster.get_shards()
    leader_address = shards[1]["replicas"][1]["address"]
    paused_pids = [replica["pid"] for replica in shards[0]["replicas"][:2]]
    for pid in paused_pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(4)
    pids = [replica["pid"] for replica in shards[1]["replicas"]]
    rules = build_partition_rules(
        pids.pop(1), pids, [replica["address"].split(":")[1] for replica in shards[1]["replicas"]]
    )
    fsck = cluster.start_command("fsck --repair --timeout 5")
    # The first connection is that of the verification, and the second that of the leader search.
    for expected in (1, 0, 1):
        require(
            wait_until(lambda: count_connections(fsck.pid, leader_address) == expected, 30, 0.02),
            "fsck did not connect",
        )
    if not IS_CONTROL:
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    start = time.monotonic()
    assert session.execute_request("create", path="/job/result")["ok"], "create failed"
    assert session.execute_request("rename", path="/job/result", to="/result")["ok"], "rename failed"
    print(f"the create and the rename took {time.monotonic() - start:.2f} s")
    time.sleep(2)
    if not IS_CONTROL:
        subprocess.run(["nft", "delete table inet partition"], check=True)
    output = fsck.communicate()[0]
    print(f"fsck --repair exited with {fsck.returncode}:\n{output}")
    reply = session.execute_request("stat", path="/result")
    print(f"stat /result: {reply}")
    assert reply["ok"] or reply["error"] == "ENOENT", "stat had no definite result"
    return not reply["ok"] or "corrected" in output


run_reproducer(run_scenario)
