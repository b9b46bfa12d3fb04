# Bug: SECURITY-25
# Seconds: 5
# Cores: 0.5
"""A user's `stat` finds a name that was created only after a chmod had revoked the search of its directory.

The call has passed the kernel's permission check, and waits for the directory's lock, which an `rmdir` holds while
a shard is paused. Expected: `EACCES`. The user has called `unshare(CLONE_NEWUSER)`, which needs no privilege
and gives no right on the mount. With --control it has not.
"""

import os
import pathlib

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

CLONE_NEWUSER = 0x10000000
RESULTS = ("found", "EACCES", "another error")


def waits_for_lock(pid):
    """A wait for a reply of the mount is interruptible."""
    return "State:\tD" in pathlib.Path(f"/proc/{pid}/status").read_text()


def stat_until_present(path):
    set_user(1000)
    if not IS_CONTROL:
        require(LIBC.unshare(CLONE_NEWUSER) == 0, "no user namespace")
    while (result := try_call(lambda: os.stat(path) and "found")) == "ENOENT":
        pass
    return RESULTS.index(result if result in RESULTS else "another error")


def main():
    with Cluster(shard_count=2, replica_count=1) as cluster:
        cluster.run_command("fs mkdir /s0/directory --shard 0")
        cluster.run_command("fs mkdir /s0/directory/remote --shard 1")
        directory = f"{cluster.start_mount()}/s0/directory"
        cluster.inject_fault("pause", 1)
        cluster.start_child(lambda: os.rmdir(f"{directory}/remote"))
        reader = cluster.start_child(lambda: stat_until_present(f"{directory}/secret"))
        require(wait_until(lambda: waits_for_lock(reader), 20), "the stat does not wait for the lock")
        cluster.run_command("fs chmod 700 /s0/directory")
        cluster.run_command("fs create /s0/directory/secret")
        cluster.inject_fault("resume", 1)
        result = RESULTS[cluster.wait_for_child(reader)]
        print(f"result of the stat: {result}")
        return result != "EACCES"


run_reproducer(main)
