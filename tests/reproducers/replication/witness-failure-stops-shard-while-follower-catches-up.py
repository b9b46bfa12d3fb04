# Bug: HANG-117
# Expected failure: all three replicas run, and a create gives E[A-Z]+
# Seconds: 30
# Cores: 1
"""The failure of a shard's only witness must not stop it while all three replicas run.

A follower's machine returns after an outage in which 150 MB were written, and catches up at 20 Mbit/s. That stands for a shard of
real size on a real link. The shard serves. Then the machine of the witness fails.

Expected: the silent witness is excluded after 1.5 s, and the two current replicas continue.
With the bug: the exclusion needs a third voter, which only the follower that lags can be. No mutation succeeds until it has caught up.
With --control the witness keeps running.
"""

import json
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until

WITNESS_MACHINE, FILE_COUNT, CREATE_TIMEOUT_S = 3, 10000, 15


def test_witness_failure(testbed):
    testbed.start_cluster(4, "--shards 1")
    require(testbed.find_host("s0r255") == WITNESS_MACHINE, "the witness is on another machine")
    follower = (testbed.get_status()["shards"][0]["leader"] + 1) % 3
    machine = testbed.find_host(f"s0r{follower}")
    testbed.kill_agent(machine)
    records = ({"path": f"f{index}", "kind": "file", "xattrs": [["user.a", "x" * 15000]]} for index in range(FILE_COUNT))
    testbed.run_command("import - /tree", is_quiet=True, input="".join(json.dumps(record) + "\n" for record in records))
    run_shell(f"tc qdisc add dev port{machine} root tbf rate 20mbit burst 128k latency 50ms")
    testbed.start_agent(machine)
    has_joined = wait_until(lambda: testbed.get_status()["shards"][0]["replicas"][follower]["role"] in ("follower", "learner"), 10, 0.2)
    require(has_joined, "the follower has not joined")
    time.sleep(2)
    testbed.run_command("fs create /before")

    if not IS_CONTROL:
        testbed.kill_agent(WITNESS_MACHINE)
    reply = testbed.run_batch([{"op": "create", "path": "/after"}], CREATE_TIMEOUT_S)[0]
    testbed.run_command("cluster status", check=False)
    if not reply["ok"]:
        print("a stat returns", testbed.run_batch([{"op": "stat", "path": "/before"}], 2)[0])
        print(f"all three replicas run, and a create gives {reply['error']} after {CREATE_TIMEOUT_S} s")
    return not reply["ok"]


run_test(test_witness_failure)
