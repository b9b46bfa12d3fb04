# Bug: HANG-118
# Expected failure: two replicas and the witness run, and a create gives E[A-Z]+
# Seconds: 60
# Cores: 2
"""A shard with a witness must continue after a power loss of the site if one replica stays down, also if it is over half full.

The tree takes about 60% of the disks. One follower's machine is down while 45 MB are written. Then all machines lose
power, and all return except that of one current replica. The other current replica has every entry that the witness knows.

Expected: the shard serves again without an operator.
With the bug: the follower that lags needs a snapshot, has no space for a second tree, and does not format its disk
while a peer is absent. The leader commits nothing without it, so the shard serves not even reads.
With --control the tree takes about 20% of the disks.
"""

import json
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until
from store_support import print_event

WITNESS_MACHINE = 3
FILE_COUNT, LATER_FILE_COUNT = 12000 if IS_CONTROL else 36000, 3000
RECOVERY_TIMEOUT_S = 30


def import_files(testbed, path, file_count):
    records = ({"path": f"f{index}", "kind": "file", "xattrs": [["user.a", "x" * 15000]]} for index in range(file_count))
    testbed.run_command(f"import - {path}", is_quiet=True, input="".join(json.dumps(record) + "\n" for record in records))


def test_half_full_shard(testbed):
    testbed.start_cluster(4, "--shards 1")
    require(testbed.find_host("s0r255") == WITNESS_MACHINE, "the witness is on another machine")
    import_files(testbed, "/first", FILE_COUNT)

    def has_caught_up():
        return len({replica.get("flushed_lsn") for replica in testbed.get_status()["shards"][0]["replicas"]}) == 1

    require(wait_until(has_caught_up, 20, 0.2), "a follower lags")
    leader = testbed.get_status()["shards"][0]["leader"]
    lagging_machine, absent_machine = (testbed.find_host(f"s0r{index}") for index in range(3) if index != leader)
    testbed.kill_agent(lagging_machine)
    import_files(testbed, "/later", LATER_FILE_COUNT)
    time.sleep(1)
    testbed.run_command("cluster status", check=False)

    for machine in list(testbed.agents):
        testbed.kill_agent(machine)
    time.sleep(0.3)
    for machine in {0, 1, 2, WITNESS_MACHINE} - {absent_machine}:
        testbed.start_agent(machine)
    print_event(f"all machines have restarted, except {absent_machine}")
    reply = testbed.run_batch([{"op": "create", "path": "/after"}], RECOVERY_TIMEOUT_S)[0]
    print_event(f"a create returns {reply}")
    testbed.run_command("cluster status", check=False)
    if reply["ok"]:
        return False
    print("a stat returns", testbed.run_batch([{"op": "stat", "path": "/first/f0"}], 2)[0])
    print(f"two replicas and the witness run, and a create gives {reply['error']} after {RECOVERY_TIMEOUT_S} s")
    testbed.run_command("cluster resume --accept-data-loss --timeout 20", check=False)
    return True


run_test(test_half_full_shard)
