# Bug: LOSS-11
# Seconds: 135
# Cores: 0.5
"""A close during one shard's outage later evicts the running mount, which loses its unlinked open files on other
shards.

The mount holds an unlinked open file with an extended attribute on shard 0, which never fails. A file on shard 1 is
closed while shard 1 has no power for longer than the mount's timeout. The mount runs throughout and uses shard 0
every second.
Expected: once shard 1 is back, every call succeeds, and the unlinked file lives until it is closed.
--control: the same outage, but the file on shard 1 is closed after it.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

# The default of 30 s gives the same result, 27 s later.
TIMEOUT_S = 3
SESSION_TIMEOUT_S = 60


def main():
    with Cluster(shard_count=2) as cluster:
        mount = cluster.start_mount(f"--timeout {TIMEOUT_S}")
        scratch = os.open(f"{mount}/s0/scratch", os.O_CREAT | os.O_RDWR)
        os.setxattr(scratch, "user.state", b"saved")
        os.unlink(f"{mount}/s0/scratch")
        other = os.open(f"{mount}/s1/other", os.O_CREAT | os.O_RDWR)
        inode_count = cluster.get_inode_count()

        cluster.inject_fault("power-loss", 1)
        if not IS_CONTROL:
            os.close(other)
        time.sleep(TIMEOUT_S + 2)
        cluster.inject_fault("power-on", 1)
        cluster.run_command("fs touch /s1/other")
        if IS_CONTROL:
            os.close(other)
        start, failures = time.monotonic(), []

        def poll_scratch(duration_s):
            for _ in range(duration_s):
                value = try_call(os.getxattr, scratch, "user.state")
                if value != b"saved":
                    failures.append(
                        f"{time.monotonic() - start:.0f} s after the outage, fgetxattr of the open file on shard 0: {value}"
                    )
                    return
                time.sleep(1)

        poll_scratch(SESSION_TIMEOUT_S + 8)
        result = try_call(os.stat, f"{mount}/s1/other")
        if isinstance(result, str):
            failures.append(f"{time.monotonic() - start:.0f} s after the outage, stat on the healthy shard 1: {result}")
        poll_scratch(SESSION_TIMEOUT_S + 10)
        if cluster.get_inode_count() != inode_count:
            failures.append(
                f"the inode count fell from {inode_count} to {cluster.get_inode_count()} while the file is open"
            )
        print("\n".join(failures) or "all calls succeeded, and the unlinked open file exists")
        return int(bool(failures))


run_reproducer(main)
