# Bug: HANG-22
# Race: clients and leaders select their relays at random
# Seconds: 70
# Cores: 2
"""Clients and leaders route around dead links, also above 32 shards.

In a cluster of 36 shards, shard 8 loses its links to the other five shards of its relay group. It keeps its leader
and its quorum, and no link of any client is dead. Afterwards shard 5 loses its links to that group, and keeps all
others.

Expected: every client can create a file on shard 8, and a rename between shards 5 and 8 takes a detour.
With the bug: a search tries first relays in only four shards of the destination's group, and neither the direct link
nor another group. About a third of the clients cannot reach shard 8, and the rename times out.
With --control the cluster has 32 shards and the same dead links.
"""

import collections

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster

CLIENT_COUNT, GROUP_SHARDS = 24, range(6, 12)


def cut_links_to_group(cluster, shard):
    for peer in set(GROUP_SHARDS) - {shard}:
        cluster.run_command(f"fault partition --shard {shard} --replica all --peers s{peer}")


def main():
    with Cluster(32 if IS_CONTROL else 36, options="--disk simulated") as cluster:
        sessions = [cluster.start_session() for _ in range(CLIENT_COUNT)]
        for index, session in enumerate(sessions):
            session.require_success("create", path=f"/s8/before{index}")
        cut_links_to_group(cluster, 8)
        for index, session in enumerate(sessions):
            session.send_request("create", path=f"/s8/after{index}")
        outcomes = collections.Counter(session.receive_reply().get("error", "ok") for session in sessions)
        print("creates on shard 8:", dict(outcomes))
        cluster.run_command("fault restore-network --shard 8 --replica all")

        session = cluster.start_session()
        session.require_success("create", path="/s5/source")
        cut_links_to_group(cluster, 5)
        reply = session.execute_request("rename", path="/s5/source", to="/s8/target")
        print("rename from shard 5 to shard 8:", reply)
        print("shards with a leader:", sum(shard["leader"] is not None for shard in cluster.get_status()))
        return int(outcomes["ok"] != CLIENT_COUNT or not reply["ok"])


run_reproducer(main)
