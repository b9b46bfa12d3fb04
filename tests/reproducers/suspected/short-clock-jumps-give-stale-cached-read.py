# Bug: WRONG-101
# Expected failure: the holder gives a stale answer: True
# Race: the jumps must end within one lease
# Seconds: 10
# Cores: 1
"""Recalls are lost, and an unlink waits for a holder's lease while the leader's clock makes 20 forward jumps of 200 ms.

Expected: once the unlink has returned, the holder gives `ENOENT`. With --control the jumps are of 300 ms.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    cluster.run_command("fs create /file")
    holder, writer = cluster.start_session(), cluster.start_session("--no-leases")
    cluster.inject_fault("drop lease-recall --count 1000000", 0, 0)
    time.sleep(2.5)
    for _ in range(3):
        holder.require_success("stat", path="/file")
    start_time = time.monotonic()
    writer.send_request("unlink", path="/file")
    for _ in range(20):
        cluster.inject_fault(f"jump-clock {300 if IS_CONTROL else 200}", 0, 0)
    assert writer.read_reply()["ok"], "the unlink failed"
    duration_s, reply = time.monotonic() - start_time, holder.execute_request("stat", path="/file")
    print_event(f"the unlink took {duration_s:.2f} s, and a later stat gives {reply.get('error', 'the file')}")
    print_event(f"the holder gives a stale answer: {reply['ok']}")
    return reply["ok"]


run_reproducer(main)
