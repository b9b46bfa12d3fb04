# Bug: SECURITY-5
# Seconds: 5
# Cores: 1
"""A user opens root's FIFO after another client's chmod to 600, because the kernel checks the mode that it saw last.

The user has an O_PATH descriptor of the FIFO, and opens it through /proc after the other client has also removed it.
Expected: the open fails. With --control the FIFO is not removed.
"""

import os

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

PR_SET_DUMPABLE = 4


def open_as_user(descriptor):
    set_user(1000)
    # After setuid, only root can read /proc/self/fd.
    LIBC.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0)
    result = try_call(lambda: os.open(f"/proc/self/fd/{descriptor}", os.O_RDWR) and "opened")
    print(f"the user's open of root's FIFO with mode 600: {result}")
    return int(result == "opened")


def main():
    with Cluster() as cluster:
        mount = cluster.start_mount()
        cluster.run_command("fs mknod /s0/fifo fifo")
        cluster.run_command("fs chmod 666 /s0/fifo")
        descriptor = os.open(f"{mount}/s0/fifo", os.O_PATH)
        assert os.fstat(descriptor).st_mode & 0o777 == 0o666, "the FIFO does not have mode 666"
        cluster.run_command("fs chmod 600 /s0/fifo")
        if not IS_CONTROL:
            cluster.run_command("fs rm /s0/fifo")
        return cluster.wait_for_child(cluster.start_child(lambda: open_as_user(descriptor)))


run_reproducer(main)
