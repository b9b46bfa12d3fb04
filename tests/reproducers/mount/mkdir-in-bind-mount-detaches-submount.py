# Bug: WRONG-34
# Seconds: 5
# Cores: 0.5
"""In a bind mount whose original mountpoint is unmounted, a mkdir detaches a filesystem that is mounted beside it.

Another client moves a directory. Then tmpfs is mounted below its new path, and nothing moves any more. The mkdir gets
a placeholder for the directory, so the kernel invalidates its dentry, which discards the tmpfs and its files.
--control: the directory is created at its final path.
"""

import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer, run_shell


def main():
    with Cluster() as cluster:
        mount, bind_path = cluster.start_mount(), f"{cluster.directory}/bind"
        run_shell(f"cd {mount}/s0; mkdir -p old new {'new' if IS_CONTROL else 'old'}/job/scratch {bind_path}")
        run_shell(f"mount --bind {mount} {bind_path}; umount {mount}")
        if not IS_CONTROL:
            cluster.run_command("fs mv /s0/old/job /s0/new/job")
        directory = f"{bind_path}/s0/new/job"
        run_shell(f"mount -t tmpfs scratch {directory}/scratch; echo data > {directory}/scratch/file")
        result = try_call(os.mkdir, f"{directory}/output")
        is_mounted = os.path.exists(f"{directory}/scratch/file")
        print(f"mkdir gave {result}; the tmpfs is mounted after the mkdir: {is_mounted}")
        run_shell(f"umount --lazy {bind_path}")
        return result is not None or not is_mounted


run_reproducer(main)
