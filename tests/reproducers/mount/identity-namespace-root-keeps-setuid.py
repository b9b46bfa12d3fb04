# Bug: SECURITY-26
# Seconds: 5
# Cores: 0.5
"""SECURITY-22 remains in a user namespace that maps all uids to themselves: a truncation by its uid 0 keeps setuid.

Its `uid_map` has the same text as the mount's, so the mount takes it for its own namespace.
Expected: mode 755, as on tmpfs.
--control: the namespace maps 65,536 uids.
"""

import os
import pathlib
import subprocess

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

ID_MAP = f"0 0 {65_536 if IS_CONTROL else 2**32 - 1}"


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        path = f"{cluster.start_mount()}/s0/program"
        os.mknod(path)
        os.chown(path, 1000, 1000)
        os.chmod(path, 0o4755)
        process = subprocess.Popen(["unshare", "--user", "sh", "-c", f"read line; exec truncate -s 5 {path}"], stdin=subprocess.PIPE)
        wait_until(lambda: os.readlink(f"/proc/{process.pid}/ns/user") != os.readlink("/proc/self/ns/user"), 10)
        for name in ("uid_map", "gid_map"):
            pathlib.Path(f"/proc/{process.pid}/{name}").write_text(ID_MAP)
        process.communicate(b"\n")
        status = os.stat(path)
        print(f"size {status.st_size}, mode {status.st_mode & 0o7777:o}")
        return status.st_mode & 0o7777 != 0o755


run_reproducer(main)
