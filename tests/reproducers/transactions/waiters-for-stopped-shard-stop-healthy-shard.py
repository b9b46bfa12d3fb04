# Bug: HANG-14
# Race: all waiters must arrive before the first ones expire
# Seconds: 100
# Cores: 3
"""While its shards are available, each operation of a live client gets a definite result.

Shard 1 is down. 128 clients each have 1,024 renames from shard 0 to shard 1 pending, with a timeout of 120 s. New
clients then use only the healthy shards 0 and 2, with a timeout of 15 s.

Expected: their stat and creates succeed.
With the bug: the parked renames take all 65,536 waiters of shard 0, which then refuses the requests of all clients
as overloaded, also reads that would not wait. Shard 0 holds the root, so calls on any absolute path can time out.
With --control only 16 clients send renames.
"""

import collections
import threading
import time

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster

RENAME_COUNT = 1024


def send_renames(session, client_index):
    for index in range(RENAME_COUNT):
        session.send_request("rename", path=f"/s0/c{client_index}f{index}", to=f"/s1/c{client_index}f{index}")


def main():
    with Cluster(shard_count=3, options="--allow-faults") as cluster:
        client_count = 16 if IS_CONTROL else 128
        creates = "".join(
            f'{{"op":"create","path":"/s0/c{client}f{index}"}}\n'
            for client in range(client_count)
            for index in range(RENAME_COUNT)
        )
        cluster.run_command("fs batch --concurrency 256", input=creates)
        sessions = [cluster.start_session(timeout_s=120, concurrency=RENAME_COUNT) for _ in range(client_count)]
        cluster.run_command("fault kill --shard 1 --replica all")
        for index, session in enumerate(sessions):
            threading.Thread(target=send_renames, args=[session, index], daemon=True).start()
        for _ in range(60):
            time.sleep(1)
            waiter_count = sum(replica.get("waiter_count") or 0 for replica in cluster.get_status()[0]["replicas"])
            if waiter_count >= min(65_536, client_count * RENAME_COUNT):
                break
        print("waiters on shard 0:", waiter_count)
        requests = [
            request
            for index in range(8)
            for request in [("stat", "/s0/c0f0"), ("create", f"/s0/new{index}"), ("create", f"/s2/new{index}")]
        ]
        sessions, start_time = [cluster.start_session(timeout_s=15) for _ in requests], time.monotonic()
        for session, (op, path) in zip(sessions, requests):
            session.send_request(op, path=path)
        results = [session.receive_reply().get("error", "ok") for session in sessions]
        print("new clients:", dict(collections.Counter(results)), f"after {time.monotonic() - start_time:.2f} s")
        return int(results != ["ok"] * len(requests))


run_reproducer(main)
