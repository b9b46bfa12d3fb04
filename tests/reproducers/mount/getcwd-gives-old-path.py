# Bug: WRONG-17
# Expected failure: getcwd gives .*/s0/old$
# Seconds: 5
# Cores: 1
"""`getcwd` gives the old path after another client's rename of the working directory has returned.

Expected: the new path. With --control the rename is on the same mount.
"""

import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster() as cluster:
        mount = cluster.start_mount()
        os.mkdir(f"{mount}/s0/old")
        os.chdir(f"{mount}/s0/old")
        if IS_CONTROL:
            os.rename(f"{mount}/s0/old", f"{mount}/s0/new")
        else:
            cluster.run_command("fs mv /s0/old /s0/new")
        path = try_call(os.getcwd)
        print(f"getcwd gives {path}")
        return path != f"{mount}/s0/new"


run_reproducer(main)
