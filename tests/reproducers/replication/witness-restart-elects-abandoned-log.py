# Bug: LOSS-99
# Seconds: 30
# Cores: 0.5
"""Five machines, one shard with the default witnesses. A partition cuts off the machines of the leader and of a follower. The
operator replaces the follower's machine in place, and the shard saves /saved. One witness's machine reboots, and then reaches only
the two machines that are cut off.

Expected: the shard serves /saved after the partition. With --control, the witness changes its side without a restart.
"""

import os
import signal
import time

from machines_support import run_test
from replacement_support import (
    OPERATOR,
    REPLACEMENT,
    move_witness_to_isolated_side,
    replace_machine,
    set_links,
    start_shard,
)
from reproducer import IS_CONTROL


def test_saved_file(testbed):
    leader, replaced, follower, other_witness, witness = start_shard(testbed)
    testbed.run_command("fs create /first")
    time.sleep(0.5)
    isolated, others = [leader, replaced], [follower, other_witness, REPLACEMENT, OPERATOR]
    set_links(testbed, isolated, [*others, witness], is_up=False)
    replace_machine(testbed, replaced)
    for _ in range(20):
        testbed.run_command("fs touch /saved", is_quiet=True)

    move_witness_to_isolated_side(testbed, witness, isolated, others, restarts_witness=not IS_CONTROL)
    time.sleep(5)
    for machine in isolated:
        os.kill(testbed.agents[machine].pid, signal.SIGCONT)
    time.sleep(2)
    set_links(testbed, [*isolated, witness], others, is_up=True)
    time.sleep(5)
    if is_stopped := testbed.run_command("fs --timeout 10 ls /", check=False).returncode != 0:
        print("the shard serves nothing after the partition")
        testbed.run_command("cluster status", check=False)
        if "accept-rollback" in testbed.run_command("cluster resume --accept-data-loss", check=False).stdout:
            testbed.run_command("cluster accept-rollback --shard 0 --accept-data-loss")
    testbed.run_command("fsck --timeout 5", check=False)
    if lost_names := sorted({"first", "saved"} - set(testbed.run_command("fs ls /").stdout.split())):
        print(f"saved files are lost: {lost_names}")
    return is_stopped or lost_names


run_test(test_saved_file)
