# Bug: SECURITY-5
# Race: a caller must be preempted between the reply to its setattr and the use of that reply
# Seconds: 20
# Cores: 2
"""On a mount that cannot inspect its callers, a late reply to `utimes` brings back the mode from before a chmod.

--control: the mount is in the PID namespace of its callers.
"""

import os

from late_reply_support import find_wrong_check
from mount_support import IN_PID_NAMESPACE, Cluster
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 15


def main():
    with Cluster(replica_count=1) as cluster:
        mount = cluster.start_mount(wrapper="" if IS_CONTROL else IN_PID_NAMESPACE)
        return find_wrong_check(cluster, mount, "fifo", os.utime, DURATION_S)


run_reproducer(main)
