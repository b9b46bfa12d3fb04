# Bug: LOSS-90
# Seconds: 30
# Cores: 0.5
"""A witness that has moved since a copy was made must reveal that the replicas' disk files are that copy.

After the copy, a fifth machine is added and the machine of the first witness is drained. Then 100 files are saved, which the
new witness records. The disk files of the three replicas are replaced by the copies. The machine of the witness is never
stopped or restored, so its witness could answer at once.

Expected: the shard refuses all requests, and `cluster status` reports the rollback. Any other wait is right too.
With --control the copy is made after the drain.
"""

import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until

REPLICA_MACHINES, FIRST_WITNESS_MACHINE, SECOND_WITNESS_MACHINE = (0, 1, 2), 3, 4
LOST_FILE_COUNT = 100


def list_current_witnesses(testbed):
    shard = testbed.get_status()["shards"][0]
    lsn = max(replica.get("flushed_lsn") or 0 for replica in shard["replicas"])
    return [it["index"] for it in shard["witnesses"] if not it["is_excluded"] and (it.get("position") or {}).get("lsn") == lsn]


def restart_replica_machines(testbed, command):
    """Runs the shell `command`, in which $N is the machine and $DISK its disk file, while the machines are down."""
    for machine in REPLICA_MACHINES:
        testbed.kill_agent(machine)
    time.sleep(0.3)
    for machine in REPLICA_MACHINES:
        run_shell(f"N={machine}; DISK={testbed.list_disks(machine)[0]}; {command}")
    for machine in REPLICA_MACHINES:
        testbed.start_agent(machine)


def copy_disks(testbed):
    restart_replica_machines(testbed, "cp --sparse=always $DISK copy$N")
    testbed.run_command("fs stat /kept", is_quiet=True)


def test_moved_witness(testbed):
    testbed.start_cluster(4, "--shards 1")
    require(testbed.find_host("s0r255") == FIRST_WITNESS_MACHINE, "the witness is on another machine")
    testbed.run_command("fs create /kept")
    if not IS_CONTROL:
        copy_disks(testbed)
    testbed.start_agent(SECOND_WITNESS_MACHINE)
    testbed.run_command(f"cluster add-machine {testbed.get_address(SECOND_WITNESS_MACHINE)}")
    testbed.run_command(f"cluster drain-machine {testbed.get_address(FIRST_WITNESS_MACHINE)}")
    require(wait_until(lambda: list_current_witnesses(testbed) == [254], 20), "the witness has not moved")
    if IS_CONTROL:
        copy_disks(testbed)

    replies = testbed.run_batch([{"op": "create", "path": f"/lost{index}"} for index in range(LOST_FILE_COUNT)])
    assert all(reply["ok"] for reply in replies)
    require(wait_until(lambda: list_current_witnesses(testbed) == [254], 10), "the witness has not recorded the last entry")
    time.sleep(1)
    testbed.run_command("cluster status")
    restart_replica_machines(testbed, "mv copy$N $DISK")

    def has_reported_rollback():
        return any(replica.get("rollback") for replica in testbed.get_status()["shards"][0]["replicas"])

    is_reported = wait_until(has_reported_rollback, 15, 0.2)
    testbed.run_command("cluster status", check=False)
    reply = testbed.run_batch([{"op": "stat", "path": "/lost0"}], 3)[0]
    print(f"stat of a saved file returns {reply}")
    if is_reported or reply.get("error") != "ENOENT":
        return False
    print("the new witness runs, and the shard serves without the saved files and reports no rollback")
    return True


run_test(test_moved_witness)
