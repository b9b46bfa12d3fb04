# Bug: HANG-36
# Race: the renames must deadlock repeatedly
# Seconds: 70
# Cores: 4
"""1,024 writers on four shards each publish one file, by a rename over /s0/current. There is no fault.

Each writer reaches /s0 through its own symlink, so that `fs batch --concurrency` overlaps the renames.
Expected: every rename gets a definite result within the default timeout of 30 s.
With --control the same renames run one at a time, and together take less than that timeout.
"""

import collections
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell

SHARD_COUNT, WRITER_COUNT, ROUND_COUNT = 4, 1024, 1 if IS_CONTROL else 5


def count_failed_renames(sessions):
    writers = [
        (sessions[index % SHARD_COUNT], f"/s{index % SHARD_COUNT}/new{index}", f"/link{index}/current")
        for index in range(WRITER_COUNT)
    ]
    for session, source, _ in writers:
        session.send_request("create", path=source)
    assert all(session.read_reply()["ok"] for session, _, _ in writers), "a create failed"
    start_time, replies = time.monotonic(), []
    for session, source, target in writers:
        session.send_request("rename", path=source, to=target)
        if IS_CONTROL:
            replies.append(session.read_reply())
    replies += [session.read_reply() for session, _, _ in writers[len(replies) :]]
    counts = collections.Counter(reply.get("error", "ok") for reply in replies)
    print(f"after {time.monotonic() - start_time:.1f} s: {dict(counts)}")
    return WRITER_COUNT - counts["ok"]


def detect_bug():
    # Each rename waits for flushes, which the writes of other tests would delay on a shared filesystem.
    run_shell('mount -t tmpfs tmpfs "$TMPDIR"')
    with Cluster(shard_count=SHARD_COUNT, disk="file") as cluster:
        sessions = [cluster.start_batch("--concurrency 1024") for _ in range(SHARD_COUNT)]
        for index in range(WRITER_COUNT):
            sessions[0].send_request("symlink", path=f"/link{index}", target="/s0")
        assert all(sessions[0].read_reply()["ok"] for _ in range(WRITER_COUNT)), "a symlink failed"
        sessions[0].require_success("create", path="/s0/current")
        return any(count_failed_renames(sessions) for _ in range(ROUND_COUNT))


run_reproducer(detect_bug)
