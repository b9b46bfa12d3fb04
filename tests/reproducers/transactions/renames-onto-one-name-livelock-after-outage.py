# Bug: HANG-52
# Race: the pause must end while a large batch of a stall is running
# Seconds: 100
# Cores: 2
"""A short outage of the target's shard disables the rename queues, and the livelock of HANG-36 returns.

1,024 writers on four shards each rename one file onto /s0/current. Shard 0 pauses for 5 to 7 s once the renames are queued.
Expected (S40): each rename succeeds within the default 30 s, since all take under 10 s without the pause.
With --control the same pause begins just before the renames, so that none is queued during it.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until

SHARD_COUNT, WRITER_COUNT, PAUSES_S = 4, 1024, (6, 5, 7, 6, 5, 7)


def count_timeouts(cluster, sessions, pause_s):
    writers = [(sessions[index % SHARD_COUNT], f"/s{index % SHARD_COUNT}/new{index}") for index in range(WRITER_COUNT)]
    for session, source in writers:
        session.send_request("create", path=source)
    assert all(session.read_reply()["ok"] for session, _ in writers), "a create failed"
    if IS_CONTROL:
        cluster.inject_fault("pause", shard=0)
    start_time = time.monotonic()
    for index, (session, source) in enumerate(writers):
        session.send_request("rename", path=source, to=f"/link{index}/current")
    if not IS_CONTROL:
        # The origins queue a rename only after its first fetches.
        require(
            wait_until(lambda: cluster.run_command("fs stat /s1/new161", check=False).returncode, 15), "no progress"
        )
        cluster.inject_fault("pause", shard=0)
    time.sleep(pause_s)
    cluster.inject_fault("resume", shard=0)
    counts = collections.Counter(session.read_reply().get("error", "ok") for session, _ in writers)
    print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
    assert set(counts) <= {"ok", "ETIMEDOUT"}, "a rename had another result"
    if counts["ETIMEDOUT"]:
        print(f"{counts['ETIMEDOUT']} renames timed out")
    return counts["ETIMEDOUT"]


def detect_bug():
    # Each rename waits for flushes, which the writes of other tests would delay on a shared filesystem.
    run_shell('mount -t tmpfs tmpfs "$TMPDIR"')
    with Cluster(shard_count=SHARD_COUNT, disk="file") as cluster:
        sessions = [cluster.start_batch("--concurrency 1024") for _ in range(SHARD_COUNT)]
        # Distinct paths let `fs batch` overlap the renames.
        links = [{"op": "symlink", "path": f"/link{index}", "target": "/s0"} for index in range(WRITER_COUNT)]
        assert all(reply["ok"] for reply in sessions[0].execute_requests(links)), "a symlink failed"
        return any(count_timeouts(cluster, sessions, pause_s) for pause_s in PAUSES_S)


run_reproducer(detect_bug)
