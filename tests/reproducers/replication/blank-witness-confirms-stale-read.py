# Bug: WRONG-119
# Expected failure: stale read: /before exists
# Seconds: 20
# Cores: 0.5
"""As in WRONG-119, the machines of the leader and a follower are suspended and unreachable, the follower is replaced in
place, and a client renames /before. After the replacement has caught up, a witness restarts on a blank disk and reaches
only the two old machines, which continue. The old leader gets a read. Leases are off.

Expected: the read gives ENOENT or fails. With --control, the witness keeps its disk.
"""

import os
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
    witness, isolated = others[-1], [leader, replaced]
    testbed.run_command("fs create /before")
    session = start_local_session(leader, "--no-leases --timeout 5")
    session.require_success("stat", path="/before")
    time.sleep(0.5)
    require(testbed.get_status()["shards"][0]["leader"] == 0, "the leadership has moved")
    signal_machines(testbed, isolated, signal.SIGSTOP)
    set_links(testbed, isolated, [*others, REPLACEMENT, OPERATOR], is_up=False)
    replace_machine(testbed, replaced)
    testbed.run_command("fs mv /before /after")
    testbed.run_command("cluster status", check=False)

    set_links(testbed, [*others[:-1], REPLACEMENT], [witness], is_up=False)
    testbed.kill_agent(witness)
    if not IS_CONTROL:
        for path in testbed.list_disks(witness):
            size = os.path.getsize(path)
            os.truncate(path, 0)
            os.truncate(path, size)
    testbed.start_agent(witness)
    time.sleep(1)
    set_links(testbed, isolated, [witness], is_up=True)
    session.send_request("stat", path="/before")
    for machine in (replaced, leader):
        for pid in testbed.list_server_pids(machine):
            os.kill(pid, signal.SIGCONT)
    reply = session.read_reply()
    print(f"stale read: /before exists: {reply}" if reply["ok"] else reply)
    return reply["ok"]


run_test(test_read)
