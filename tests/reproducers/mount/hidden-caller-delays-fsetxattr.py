# Bug: HANG-72
# Expected failure: ^fsetxattr took
# Seconds: 15
# Cores: 0.5
"""On a mount that cannot inspect its callers, fsetxattr waits until 10 s after the last setattr if the mode has changed since.

Expected (C20, S40): the call returns at once.
--control: the other client changes nothing.
"""

from fsetxattr_support import is_fsetxattr_delayed
from mount_support import IN_PID_NAMESPACE, Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        mount = cluster.start_mount(wrapper=IN_PID_NAMESPACE)
        return is_fsetxattr_delayed(cluster, mount, lambda: None, has_chmod=not IS_CONTROL)


run_reproducer(main)
