# Bug: OTHER-2
# Race: the damaged handle must precede the others in the order of client ids
# Seconds: 75
# Cores: 0.5
"""The inode of an open file is damaged on all replicas and given up with `discard-damage`, followed by `fsck --repair`.
Later, other clients die while each holds an unlinked file open.

Expected: the shard evicts those clients after 60 s and reclaims their files.
With --control the first file is closed before the damage.
"""

import mmap
import os
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

TABLE_OFFSET, SESSION_COUNT = (64 << 20) + 4096, 10


def run_scenario():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    cluster.run_batch(
        [
            request
            for index in range(100)
            for request in (
                {"op": "create", "path": f"/f{index}"},
                {
                    "op": "setxattr",
                    "path": f"/f{index}",
                    "name": "user.a",
                    "value": f"marker-{index:06}-" + os.urandom(4096).hex(),
                },
            )
        ]
    )
    readers = [Session(cluster) for _ in range(SESSION_COUNT)]
    handles = [session.execute_request("open", path="/f50")["handle"] for session in readers]

    def close_handles():
        replies = [session.execute_request("close", handle=handle) for session, handle in zip(readers, handles)]
        print("close:", replies[0])

    if IS_CONTROL:
        close_handles()
    time.sleep(4)
    cluster.run_command("cluster down")
    for index in range(3):
        with open(cluster.get_disk_path(0, index), "r+b") as disk, mmap.mmap(disk.fileno(), 128 << 20) as data:
            while (offset := data.find(b"marker-000050-", TABLE_OFFSET)) >= 0:
                data[offset : offset + 6] = b"damage"
    cluster.run_command("cluster up")
    require(
        "lost file /f50" in cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss").stdout,
        "/f50 was not lost",
    )
    cluster.run_command("fsck --repair")
    if not IS_CONTROL:
        close_handles()
    for session in readers:
        session.process.stdin.close()

    def count_inodes():
        return cluster.run_batch([{"op": "statfs"}])[0]["inode_count"]

    initial_count = count_inodes()
    time.sleep(2)
    for index in range(SESSION_COUNT):
        session = Session(cluster)
        for op in "create", "open", "unlink":
            session.require_success(op, path=f"/temporary{index}")
        session.process.kill()
    is_reclaimed = wait_until(lambda: count_inodes() <= initial_count, 130, 2)
    print(f"unlinked files that remain: {count_inodes() - initial_count} of {SESSION_COUNT}")
    errors = [line for path in cluster.directory.glob("logs/server-*.log") for line in open(path) if "ERROR" in line]
    print(f"{len(errors)} errors in the servers' logs: {errors[-1:]}")
    cluster.run_command("fsck", False)
    return not is_reclaimed


run_reproducer(run_scenario)
