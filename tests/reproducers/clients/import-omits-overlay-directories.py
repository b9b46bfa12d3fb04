# Bug: WRONG-55
# Race: the import must be paused before it has listed the directories
# Seconds: 15
# Cores: 1
"""The import of a tree on overlayfs omits whole directories that were neither removed nor replaced.

A directory's identity includes its birth time, which a copy-up changes, and its inode number, which overlayfs does not keep
across an eviction from the kernel's cache if the layers are on different filesystems.
The import is paused after its first chunk. One file in every second directory is then touched, which copies the directory up,
and the unused dentries of the overlay are dropped, as by memory pressure.
Expected (O35): every file is imported, as by the previous release.
--control: the import is only paused.
"""

import os
import signal
import subprocess

from mount_support import Cluster
from reproducer import BINARY, IS_CONTROL, require, run_reproducer, run_shell, wait_until

DIRECTORY_COUNT, FILE_COUNT = 2000, 50


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        os.chdir(cluster.directory)
        run_shell(
            "mkdir lower upper tree; mount -t tmpfs none lower; mount -t tmpfs none upper; mkdir upper/data upper/work"
        )
        for directory in range(DIRECTORY_COUNT):
            os.mkdir(f"lower/{directory}")
            for file in range(FILE_COUNT):
                os.mknod(f"lower/{directory}/file-{file}")
        run_shell("mount -t overlay -o lowerdir=lower,upperdir=upper/data,workdir=upper/work,xino=off none tree")
        with open("log", "w") as log:
            command = [BINARY, "import", "tree", "/copy", "--cluster", cluster.cluster_directory]
            process = subprocess.Popen(command, stdout=log, stderr=log)
        wait_until(lambda: cluster.run_command("fs stat /copy", False).returncode == 0, 20, 0)
        process.send_signal(signal.SIGSTOP)
        require(process.poll() is None, "the import has ended")
        if not IS_CONTROL:
            for directory in range(0, DIRECTORY_COUNT, 2):
                os.utime(f"tree/{directory}/file-0")
            run_shell("mount -i --options-mode ignore -o remount,rw tree")
        process.send_signal(signal.SIGCONT)
        process.wait()
        omissions = [line for line in open("log") if line.startswith("omitted")]
        missing_count = DIRECTORY_COUNT * FILE_COUNT - cluster.run_command("export /copy").stdout.count("/file-")
        print(
            f"exit code {process.returncode}, {missing_count} files are missing, {len(omissions)} omissions: {omissions[-1:]}"
        )
        run_shell("umount tree lower upper")
        return missing_count > 0


run_reproducer(main)
