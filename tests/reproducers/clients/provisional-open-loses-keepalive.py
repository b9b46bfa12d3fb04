# Bug: LOSS-12
# Seconds: 85
# Cores: 0.5
"""A running client loses its open, unlinked file, because it sends no keepalives for a handle that was saved late.

An async `open` returns a handle. Flushes stall for longer than the timeout, and then the open is saved: fsync
succeeds. The session unlinks the file and keeps the handle, and its process runs and is connected for the next 75 s.
Expected: `fstat` on the handle still succeeds. With --control the stall is shorter than the timeout.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster() as cluster:
        session = cluster.start_batch("--timeout 3")
        session.require_success("create", path="/s0/file")
        cluster.inject_fault("stall-flush")
        opened = session.require_success("open", path="/s0/file", durability="async")
        require(not opened["saved"], "the open is not provisional")
        time.sleep(1 if IS_CONTROL else 4)
        cluster.inject_fault("resume-flush")
        session.require_success("fsync")
        session.require_success("unlink", path="/s0/file")
        session.require_success("fstat", handle=opened["handle"])
        time.sleep(75)
        reply = session.execute_request("fstat", handle=opened["handle"])
        print("fstat after 75 s:", reply, cluster.run_command("fs statfs").stdout.strip())
        return not reply["ok"]


run_reproducer(detect_bug)
