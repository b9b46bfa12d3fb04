# Bug: HANG-15
# Seconds: 50
# Cores: 1
"""`cluster rebalance` moves replicas between the old machines without end if the new machine has no space.

Each move uses one of a shard's 256 member indexes. With --control the new machine has space.
With --exhaust the script waits until the indexes are used up, which takes much longer than 3 minutes.
"""

import sys
import time

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until

SHARD_COUNT = 2
# 6 replicas on 4 + 1 machines are balanced after one move.
MAX_MOVE_COUNT = 12


def count_moves(testbed):
    return sum(max(replica["index"] for replica in shard["replicas"]) - 2 for shard in testbed.get_status()["shards"])


def test_rebalance(testbed):
    testbed.start_cluster(4, f"--shards {SHARD_COUNT}")
    if not IS_CONTROL:
        testbed.mount_tmpfs("agent4", "4m")
    testbed.start_agent(4)
    if testbed.run_command(f"cluster add-machine {testbed.get_address(4)}", check=IS_CONTROL).returncode:
        return 0
    start, rebalance = time.monotonic(), testbed.start_command("cluster rebalance --timeout 20")
    if "--exhaust" in sys.argv:
        rebalance.wait()
    wait_until(lambda: rebalance.poll() is not None or count_moves(testbed) > 2 * MAX_MOVE_COUNT, 120, 1)
    move_count = count_moves(testbed)
    result = (
        "still runs" if rebalance.poll() is None else f"exited with {rebalance.returncode}: {rebalance.stdout.read()}"
    )
    print(f"{move_count} moves after {time.monotonic() - start:.0f} s; rebalance {result}")
    testbed.run_command("cluster machines")
    if "--exhaust" in sys.argv:
        testbed.run_command("cluster status")
    return int(move_count > MAX_MOVE_COUNT)


run_test(test_rebalance)
