# Bug: SECURITY-5
# Expected failure: the access to directory with mode 7.* gave
# Race: a caller must be preempted between the reply to its getattr and the use of that reply
# Seconds: 10
# Cores: 2
"""A permission check uses a directory's mode from before a completed chmod, if the mount may not search its parent.

The mount has no capability that overrides permissions, so it cannot refresh the kernel's copy of that directory.
--control: the parent has mode 777.
"""

import os

from late_reply_support import find_wrong_check
from mount_support import WITHOUT_OVERRIDES, Cluster
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 15


def main():
    with Cluster(replica_count=1) as cluster:
        cluster.run_command("fs chown 1000:1000 /s0")
        cluster.run_command(f"fs chmod {777 if IS_CONTROL else 700} /s0")
        mount = cluster.start_mount(wrapper=WITHOUT_OVERRIDES)
        return find_wrong_check(cluster, mount, "directory", os.fstat, DURATION_S)


run_reproducer(main)
