# Bug: HANG-72
# Seconds: 5
# Cores: 1.5
"""Without any fault, fsetxattr deadlocks with the mount for 10 s and blocks every other use of the file.

One process changes a file's size and then computes. Another client changes the mode. A second process calls fsetxattr,
which holds the inode's lock during its getattr. The mount waits for that lock, or for the first process to sleep.
Expected (C20, S40): the call returns at once.
--control: the first process sleeps.
"""

import signal

from fsetxattr_support import is_fsetxattr_delayed, use_cpu
from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        return is_fsetxattr_delayed(cluster, cluster.start_mount(), signal.pause if IS_CONTROL else use_cpu)


run_reproducer(main)
