# Bug: LOSS-90
# Seconds: 25
# Cores: 0.5
"""A witness that starts after the replicas must still reveal the rollback of their filesystems.

The filesystems of a shard's three replicas are rolled back to a snapshot, which loses 100 saved files. The machine of
the witness is not rolled back, and starts a few seconds after the others. Meanwhile a client creates 200 files, which
is a few KiB of log, so the log retains every LSN.

Expected: once the witness answers, the shard refuses all requests and `cluster status` reports the rollback. A shard
that serves nothing before that is right too.
With --control the client creates only 5 files, so the leader's frontier stays below that of the witness.
"""

import os
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until

REPLICA_MACHINES, WITNESS_MACHINE = (0, 1, 2), 3
LOST_FILE_COUNT, NEW_FILE_COUNT = 100, 5 if IS_CONTROL else 200


def restart_replica_machines(testbed, command):
    """Runs the shell `command`, in which $N is the machine, while each filesystem is unmounted."""
    for machine in REPLICA_MACHINES:
        testbed.kill_agent(machine)
    for machine in REPLICA_MACHINES:
        is_unmounted = wait_until(lambda: subprocess.run(["umount", f"agent{machine}"]).returncode == 0, 20, 0.1)
        require(is_unmounted, f"agent{machine} is busy")
        run_shell(f"N={machine}; {command}; mount -o loop image$N agent$N")
    for machine in REPLICA_MACHINES:
        testbed.start_agent(machine)


def create_files(testbed, prefix, file_count):
    """Returns the inode ids of the files that were created."""
    replies = testbed.run_batch([{"op": "create", "path": f"/{prefix}{index}"} for index in range(file_count)], 5)
    return {reply["id"] for reply in replies if reply["ok"]}


def is_witness_current(testbed):
    shard = testbed.get_status()["shards"][0]
    lsn = max(replica.get("flushed_lsn") or 0 for replica in shard["replicas"])
    return any(not it["is_excluded"] and (it.get("position") or {}).get("lsn") == lsn for it in shard["witnesses"])


def test_late_witness(testbed):
    for machine in REPLICA_MACHINES:
        os.mkdir(f"agent{machine}")
        run_shell(f"truncate -s 400M image{machine}; mkfs.ext4 -q image{machine}; mount -o loop image{machine} agent{machine}")
    testbed.start_cluster(4, "--shards 1")
    require(testbed.find_host("s0r255") == WITNESS_MACHINE, "the witness is on another machine")
    testbed.run_command("fs create /kept")
    restart_replica_machines(testbed, "cp --sparse=always image$N snapshot$N")
    testbed.run_command("fs stat /kept", is_quiet=True)

    lost_ids = create_files(testbed, "lost", LOST_FILE_COUNT)
    assert len(lost_ids) == LOST_FILE_COUNT
    require(wait_until(lambda: is_witness_current(testbed), 10), "the witness has not recorded the last entry")
    time.sleep(1)
    testbed.run_command("cluster status")

    testbed.kill_agent(WITNESS_MACHINE)
    restart_replica_machines(testbed, "mv snapshot$N image$N")
    new_ids = create_files(testbed, "new", NEW_FILE_COUNT)
    print(f"before the witness starts, {len(new_ids)} files are created, {len(new_ids & lost_ids)} with the id of a lost one")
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
