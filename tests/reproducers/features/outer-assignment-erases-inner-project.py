# Bug: WRONG-104
# Seconds: 10
# Cores: 1
"""`quota set --project /outer` is paused while it is below /outer/inner. Meanwhile `quota set --project /outer/inner
--inodes 1` succeeds. The first command then continues and succeeds too.

Expected: a create in /outer/inner gives EDQUOT. With --control, the first command ends before the second starts.
"""

import signal

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    session = Session(cluster)
    for path in ("/outer", "/outer/inner", "/outer/inner/data"):
        session.require_success("mkdir", path=path)
    cluster.run_batch([{"op": "create", "path": f"/outer/inner/data/{index}"} for index in range(3000)], "--concurrency 64")
    ctime = session.require_success("stat", path="/outer/inner/data")["ctime_ns"]
    outer = cluster.start_command("quota set --project /outer --inodes 100000")
    assert wait_until(lambda: session.require_success("stat", path="/outer/inner/data")["ctime_ns"] != ctime, 20, 0.001)
    if IS_CONTROL:
        outer.wait()
    else:
        outer.send_signal(signal.SIGSTOP)
        require(outer.poll() is None, "the first command has ended")
    cluster.run_command("quota set --project /outer/inner --inodes 1")
    outer.send_signal(signal.SIGCONT)
    assert outer.wait() == 0
    cluster.run_command("quota show")
    reply = session.execute_request("create", path="/outer/inner/new")
    print("the inner quota of 1 inode allowed a create" if reply["ok"] else reply)
    return reply["ok"]


run_reproducer(main)
