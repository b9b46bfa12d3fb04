# Bug: CRASH-5
# Seconds: 5
# Cores: 1
"""SIGTERM to a lazily unmounted `flushline mount` unmounts the new mount at the same path.

A process keeps the old mount busy. The operator runs `umount -l`, starts a new mount there, and ends the old
process.
--control: the old process gets SIGKILL.
"""

import os
import signal
import subprocess
import time

from mount_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer, wait_until


def main():
    with Cluster() as cluster:
        old_mount = cluster.start_mount()
        descriptor = os.open(f"{old_mount}/s0", os.O_RDONLY)
        subprocess.run(["umount", "-l", old_mount.path], check=True)
        new_process = subprocess.Popen([BINARY, "mount", "--cluster", cluster.cluster_directory, old_mount.path])
        cluster.processes.append(new_process)
        if not wait_until(lambda: os.path.ismount(old_mount.path), 20):
            raise RuntimeError("the new mount did not start")
        old_mount.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        old_mount.process.wait()
        time.sleep(0.5)
        names = os.listdir(old_mount.path)
        print(f"the mountpoint lists {names}; exit codes: old {old_mount.process.returncode}, new {new_process.poll()}")
        os.close(descriptor)
        return int(names != ["s0"])


run_reproducer(main)
