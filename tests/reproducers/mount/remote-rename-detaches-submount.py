# Bug: OTHER-17
# Expected failure: the tmpfs lists \[\]
# Seconds: 5
# Cores: 1
"""Another client's rename of a directory unmounts the filesystems below it, once its old name is looked up.

--control: this mount makes the rename.
"""

import os
import subprocess

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster() as cluster:
        parent = f"{cluster.start_mount()}/s0"
        os.makedirs(f"{parent}/old/scratch")
        subprocess.run(["mount", "-t", "tmpfs", "scratch", f"{parent}/old/scratch"], check=True)
        open(f"{parent}/old/scratch/result", "w").close()
        os.rename(f"{parent}/old", f"{parent}/new") if IS_CONTROL else cluster.run_command("fs mv /s0/old /s0/new")
        os.path.exists(f"{parent}/old")
        names = os.listdir(f"{parent}/new/scratch")
        print(f"the tmpfs lists {names}")
        return int(names != ["result"])


run_reproducer(main)
