# Bug: LOSS-99
# Seconds: 10
# Cores: 0.5
"""Five machines, one shard with the default witnesses. A partition cuts off the machines of the leader and of a follower, and the
link between the third replica and one witness is down too. The operator replaces the follower's machine in place, and the shard
serves again, without `--accept-data-loss`. That witness's machine reboots, and then reaches only the two machines that are cut off.

Expected: at most one exclusive sync create of one name succeeds. With --control, the witness changes its side without a restart.
"""

import time

from machines_support import run_test
from replacement_support import (
    OPERATOR,
    REPLACEMENT,
    move_witness_to_isolated_side,
    replace_machine,
    set_links,
    start_local_session,
    start_shard,
)
from reproducer import IS_CONTROL


def test_creates(testbed):
    leader, replaced, follower, other_witness, witness = start_shard(testbed)
    session = start_local_session(leader, "--no-leases --timeout 10")
    session.require_success("create", path="/first")
    time.sleep(0.5)
    isolated, others = [leader, replaced], [follower, other_witness, REPLACEMENT, OPERATOR]
    set_links(testbed, [follower], [witness], is_up=False)
    set_links(testbed, isolated, [*others, witness], is_up=False)
    replace_machine(testbed, replaced)
    print("the operator's side:", testbed.start_session().require_success("create", path="/file"))

    move_witness_to_isolated_side(testbed, witness, isolated, others, restarts_witness=not IS_CONTROL)
    reply = session.execute_request("create", path="/file")
    print("the isolated side:", reply)
    if reply["ok"]:
        print("both sides saved a create of /file")
    return reply["ok"]


run_test(test_creates)
