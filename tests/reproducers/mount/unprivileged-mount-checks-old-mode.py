# Bug: SECURITY-5
# Race: a caller must be preempted between the reply to its getattr and the use of that reply
# Seconds: 20
# Cores: 2
"""On a mount without CAP_DAC_READ_SEARCH, a permission check uses the mode from before a completed chmod.

Expected: a user's open of a FIFO and its fchdir fail after each chmod to 700, while other threads call fstat.
--control: the mount has that capability.
"""

import os

from late_reply_support import find_wrong_check
from mount_support import WITHOUT_CAPABILITIES, Cluster
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 8


def main():
    with Cluster(replica_count=1) as cluster:
        mount = cluster.start_mount(wrapper="" if IS_CONTROL else WITHOUT_CAPABILITIES)
        return sum(find_wrong_check(cluster, mount, name, os.fstat, DURATION_S) for name in ("fifo", "directory"))


run_reproducer(main)
