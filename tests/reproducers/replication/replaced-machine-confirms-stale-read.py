# Bug: WRONG-119
# Seconds: 15
# Cores: 0.5
"""Five machines, one shard with the default witnesses. The two machines of the leader and a follower are suspended and
unreachable. The operator replaces the follower's machine in place, and the shard serves again, without `--accept-data-loss`.
A client renames /before. The two machines then continue, still cut off. The old
leader gets a read that starts after the rename has returned. Leases are off.

Expected: the read gives ENOENT or fails. With --control, the old machine of the replaced member is killed before the replacement.
"""

import signal
import time

from machines_support import run_test
from replacement_support import (
    OPERATOR,
    REPLACEMENT,
    replace_machine,
    set_links,
    signal_machines,
    start_local_session,
    start_shard,
)
from reproducer import IS_CONTROL, require


def test_read(testbed):
    leader, replaced, *others = start_shard(testbed)
    testbed.run_command("fs create /before")
    session = start_local_session(leader, "--no-leases --timeout 3")
    session.require_success("stat", path="/before")
    time.sleep(0.5)
    require(testbed.get_status()["shards"][0]["leader"] == 0, "the leadership has moved")
    signal_machines(testbed, [leader, replaced], signal.SIGSTOP)
    set_links(testbed, [leader, replaced], [*others, REPLACEMENT, OPERATOR], is_up=False)
    if IS_CONTROL:
        testbed.kill_agent(replaced)
    replace_machine(testbed, replaced)
    testbed.run_command("fs mv /before /after")

    session.send_request("stat", path="/before")
    signal_machines(testbed, [leader] if IS_CONTROL else [replaced, leader], signal.SIGCONT)
    reply = session.read_reply()
    print(f"stale read: /before exists: {reply}" if reply["ok"] else reply)
    return reply["ok"]


run_test(test_read)
