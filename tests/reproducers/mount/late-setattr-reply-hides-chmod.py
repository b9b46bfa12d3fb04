# Bug: SECURITY-5
# Race: a caller must be preempted between the reply to its setattr and the use of that reply
# Seconds: 25
# Cores: 2
"""A permission check uses the mode from before another client's completed chmod, while other threads set the times.

Threads of low priority share a busy core, so the kernel applies the replies to their `utimes` calls late.
Expected: a user's open of a FIFO fails after each chmod to 700.
--control: those threads call `fstat` instead.
"""

import os

from late_reply_support import find_wrong_check
from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 20


def main():
    with Cluster(replica_count=1) as cluster:
        use_descriptor = os.fstat if IS_CONTROL else os.utime
        return find_wrong_check(cluster, cluster.start_mount(), "fifo", use_descriptor, DURATION_S)


run_reproducer(main)
