# Bug: WRONG-99
# Seconds: 20
# Cores: 1
"""A user with a limit of one inode owns one file, whose name is on shard 2 and whose inode is on shard 1. The user
unlinks it and then creates a file on shard 0, one sync call at a time. Meanwhile `cluster transfer-leader` moves the
leader of shard 1. If 100 transfers do not show the bug, the decisions of shard 2 are delayed by up to 1 s instead.

Expected: the create succeeds or waits. The unlink has returned and the file was never open, so the user owns nothing.
"""

import threading
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

USER = {"uid": 1000, "gid": 1000, "groups": []}


def is_create_refused(session):
    session.require_success("create", path="/s1/file", caller=USER)
    session.require_success("rename", path="/s1/file", to="/s2/file", caller=USER)
    session.require_success("unlink", path="/s2/file", caller=USER)
    reply = session.execute_request("create", path="/s0/file", caller=USER)
    if reply.get("error") == "EDQUOT":
        return True
    assert reply["ok"], reply
    session.require_success("unlink", path="/s0/file", caller=USER)
    return False


def shows_bug():
    with Cluster(3) as cluster:
        cluster.run_command("fs chmod 777 /s0 /s1 /s2")
        cluster.run_command("quota set --user 1000 --inodes 1")
        session, is_refused, round_count, transfer_count = cluster.start_batch(), False, 0, 0

        def transfer_leaders():
            nonlocal transfer_count
            while transfer_count < 100 and not is_refused:
                transfer_count += 1
                if not IS_CONTROL:
                    cluster.run_command(f"cluster transfer-leader --shard 1 --replica {transfer_count % 3}", check=False)
                time.sleep(0.1)

        thread = threading.Thread(target=transfer_leaders)
        thread.start()
        while thread.is_alive() and not is_refused:
            is_refused, round_count = is_create_refused(session), round_count + 1
        thread.join()
        print(f"{round_count} rounds, {0 if IS_CONTROL else transfer_count} leader transfers")
        if not is_refused and not IS_CONTROL:
            print("delaying the decisions of shard 2")
            cluster.inject_fault("delay decision --max-delay-ms 1000", 2)
            is_refused = any(is_create_refused(session) for _ in range(10))
        if is_refused:
            print("create gave EDQUOT after the unlink of the user's only file had returned")
        return is_refused


run_reproducer(shows_bug)
