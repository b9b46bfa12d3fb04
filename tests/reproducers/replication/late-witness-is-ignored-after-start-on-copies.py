# Bug: LOSS-90
# Seconds: 25
# Cores: 0.5
"""A witness that starts after the replicas must still reveal that their disk files are older copies.

The disk files of a shard's three replicas are replaced by copies that lack 100 saved files. The witness keeps its disk.
After a power loss of the site, its machine starts 2 s after the others. No client changes anything meanwhile.

Expected: once the witness answers, the shard refuses all requests and `cluster status` reports the rollback, as it does
if the witness starts first. A shard that waits for its witness is right too.
With --control the machine of the witness starts first.
"""

import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until

REPLICA_MACHINES, WITNESS_MACHINE = (0, 1, 2), 3
LOST_FILE_COUNT = 100


def is_witness_current(testbed):
    shard = testbed.get_status()["shards"][0]
    lsn = max(replica.get("flushed_lsn") or 0 for replica in shard["replicas"])
    return any(not it["is_excluded"] and (it.get("position") or {}).get("lsn") == lsn for it in shard["witnesses"])


def test_late_witness(testbed):
    testbed.start_cluster(4, "--shards 1")
    require(testbed.find_host("s0r255") == WITNESS_MACHINE, "the witness is on another machine")
    testbed.run_command("fs create /kept")
    testbed.run_command("cluster down")
    disk_paths = [testbed.list_disks(machine)[0] for machine in REPLICA_MACHINES]
    for machine, path in enumerate(disk_paths):
        run_shell(f"cp --sparse=always {path} copy{machine}")
    testbed.run_command("cluster up")

    replies = testbed.run_batch([{"op": "create", "path": f"/lost{index}"} for index in range(LOST_FILE_COUNT)])
    assert all(reply["ok"] for reply in replies)
    require(wait_until(lambda: is_witness_current(testbed), 10), "the witness has not recorded the last entry")
    time.sleep(1)

    for machine in (WITNESS_MACHINE, *REPLICA_MACHINES):
        testbed.kill_agent(machine)
    for machine, path in enumerate(disk_paths):
        run_shell(f"mv copy{machine} {path}")
    if IS_CONTROL:
        testbed.start_agent(WITNESS_MACHINE)
        time.sleep(2)
    for machine in REPLICA_MACHINES:
        testbed.start_agent(machine)
    if not IS_CONTROL:
        time.sleep(2)
        testbed.start_agent(WITNESS_MACHINE)

    def has_reported_rollback():
        return any(replica.get("rollback") for replica in testbed.get_status()["shards"][0]["replicas"])

    is_reported = wait_until(has_reported_rollback, 15, 0.2)
    testbed.run_command("cluster status", check=False)
    reply = testbed.run_batch([{"op": "stat", "path": "/lost0"}], 3)[0]
    print(f"stat of a saved file returns {reply}")
    if is_reported or reply.get("error") != "ENOENT":
        return False
    require(wait_until(lambda: is_witness_current(testbed), 10), "the witness has not answered")
    print("the witness votes again, and the shard serves without the saved files and reports no rollback")
    return True


run_test(test_late_witness)
