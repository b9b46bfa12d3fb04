# Bug: LOSS-12
# Seconds: 135
# Cores: 0.5
"""An open that times out during a flush stall later evicts the running mount, which loses its unlinked open files on
other shards.

The mount holds an unlinked open file with an extended attribute on shard 0, which never fails. Shard 1's flushes
stall for longer than the mount's timeout, so one open there gives ETIMEDOUT, although the shard saves its handle.
The mount uses shard 0 every second.
Expected: once shard 1 is back, every call succeeds, and the unlinked file lives until it is closed.
--control: a chmod times out instead of the open.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S, SESSION_TIMEOUT_S = 3, 60


def main():
    with Cluster(shard_count=2) as cluster:
        mount = cluster.start_mount(f"--timeout {TIMEOUT_S}")
        scratch, other = os.open(f"{mount}/s0/scratch", os.O_CREAT | os.O_RDWR), f"{mount}/s1/other"
        os.setxattr(scratch, "user.state", b"saved")
        os.unlink(f"{mount}/s0/scratch")
        os.mknod(other)
        inode_count = cluster.get_inode_count()

        cluster.inject_fault("flush-stall", 1)
        print(
            "during the stall:",
            try_call(os.chmod, other, 0o640) if IS_CONTROL else try_call(os.open, other, os.O_RDONLY),
        )
        cluster.inject_fault("resume-flush", 1)
        cluster.run_command("fs touch /s1/other")
        start, failures = time.monotonic(), []

        def poll_scratch(duration_s):
            for _ in range(duration_s):
                value = try_call(os.getxattr, scratch, "user.state")
                if value != b"saved":
                    failures.append(
                        f"{time.monotonic() - start:.0f} s after the stall, fgetxattr of the open file on shard 0: {value}"
                    )
                    return
                time.sleep(1)

        poll_scratch(SESSION_TIMEOUT_S + 8)
        result = try_call(os.stat, other)
        if isinstance(result, str):
            failures.append(f"{time.monotonic() - start:.0f} s after the stall, stat on the healthy shard 1: {result}")
        poll_scratch(SESSION_TIMEOUT_S + 10)
        if cluster.get_inode_count() != inode_count:
            failures.append(
                f"the inode count fell from {inode_count} to {cluster.get_inode_count()} while the file is open"
            )
        print("\n".join(failures) or "all calls succeeded, and the unlinked open file exists")
        return int(bool(failures))


run_reproducer(main)
