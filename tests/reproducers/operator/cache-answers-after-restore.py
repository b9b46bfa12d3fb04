# Bug: WRONG-117
# Expected failure: the old session still finds /later
# Race: `cluster down` and `cluster restore` take less than the 2 s of a lease.
# Seconds: 5
# Cores: 0.5
"""A session has cached /later, which is newer than a backup. The cluster is stopped, and the backup is restored at the same path.
For the rest of its lease, the session still finds /later, although `cluster restore` has returned.

Expected: the session gets an error. With --control, it runs with --no-leases.
"""

import shutil
import time

from batch_session import BatchProcess
from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, require, run_reproducer


def test_cache():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("cluster backup backup")
    cluster.run_command("fs create /later")
    time.sleep(2.5)  # Only an inode whose ctime is 2 s old gets a lease.
    session = BatchProcess(BINARY, cluster.directory, "--timeout 3" + " --no-leases" * IS_CONTROL)
    for _ in range(20):
        session.require_success("stat", path="/later")
        time.sleep(0.01)
    start = time.monotonic()
    cluster.run_command("cluster down")
    shutil.rmtree(cluster.directory)
    cluster.run_command("cluster restore backup")
    assert cluster.run_command("fs stat /later", check=False).returncode
    require(time.monotonic() - start < 1.5, "the lease may have expired")
    reply = session.execute_request("stat", path="/later")
    print(f"the old session still finds /later: {reply}" if reply["ok"] else reply)
    return reply["ok"]


run_reproducer(test_cache)
