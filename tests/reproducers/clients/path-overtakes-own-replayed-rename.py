# Bug: LOSS-2
# Race: the path must be resolved before the replay of the rename
# Seconds: 25
# Cores: 2
"""After an outage that is longer than the timeout, a session's path ignores the session's own earlier rename.

With async durability the session removes some files, renames /s0/run to /s0/archive and makes a new /s0/run. The
shard then loses power for longer than the timeout. The session, which got no error, unlinks /s0/run/result, which
does not exist.
Expected (semantics.md, Paths; client.md, `fs batch` executes in order): ENOENT, and the saved /s0/archive/result
remains.
With --control the outage is shorter than the timeout.
"""

import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

TIMEOUT_S, FILE_COUNT, ATTEMPT_COUNT = 5, 600_000, 5


def run_attempt():
    with Cluster() as cluster:
        # These files reach the tables, so the first replays after the restart wait for disk reads.
        cluster.import_records(({"path": f"f{index}", "kind": "file"} for index in range(FILE_COUNT)), "/s0/old")
        session = cluster.start_batch(f"--timeout {TIMEOUT_S}")
        session.require_success("mkdir", path="/s0/run")
        session.require_success("create", path="/s0/run/result")
        cluster.inject_fault("stall-flush")
        replies = [
            session.require_success("unlink", path=f"/s0/old/f{index}", durability="async")
            for index in range(0, FILE_COUNT, 600)
        ]
        replies.append(session.require_success("rename", path="/s0/run", to="/s0/archive", durability="async"))
        replies.append(session.require_success("mkdir", path="/s0/run", durability="async"))
        require(not any(reply["saved"] for reply in replies), "a mutation is not provisional")
        cluster.inject_fault("power-off --strategy lose-all")
        time.sleep(0 if IS_CONTROL else TIMEOUT_S + 0.5)
        session.send_request("unlink", path="/s0/run/result")
        cluster.inject_fault("power-on")
        print("unlink /s0/run/result:", session.read_reply())
        print("fsync:", session.require_success("fsync"))
        observer = cluster.start_batch()
        names = {path: observer.require_success("readdir", path=path)["names"] for path in ("/s0/run", "/s0/archive")}
        print(names)
        return names["/s0/archive"] != ["result"]


run_reproducer(lambda: any(run_attempt() for _ in range(ATTEMPT_COUNT)))
