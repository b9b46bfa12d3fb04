# Bug: HANG-74
# Expected failure: ^fsetxattr took
# Seconds: 10
# Cores: 0.5
"""Without any fault, fsetxattr on a directory deadlocks with the mount for 5 s after a lookup of a moved directory below it.

The mount checks the moved dentry in the thread's next getattr. Here that holds the lock of a directory on the new path.
Expected (C20, S40): the call returns at once.
--control: another call of the thread precedes it.
"""

import os

from fsetxattr_support import MAX_LATENCY_S, measure_latency
from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(disk="file") as cluster:
        mount = cluster.start_mount()
        os.makedirs(f"{mount}/s0/old/job")
        os.mkdir(f"{mount}/s0/new")
        descriptor = os.open(f"{mount}/s0", os.O_RDONLY)
        cluster.run_command("fs mv /s0/old/job /s0/new/job")
        os.open(f"{mount}/s0/new/job", os.O_PATH)
        cluster.run_command("fs mv /s0/new /s0/renamed")
        if IS_CONTROL:
            os.fstat(descriptor)
        latency_s = measure_latency(os.setxattr, descriptor, "user.name", b"value")
        print(f"fsetxattr took {latency_s} s")
        return latency_s > MAX_LATENCY_S


run_reproducer(main)
