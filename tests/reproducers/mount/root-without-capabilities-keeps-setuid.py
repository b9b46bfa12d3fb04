# Bug: SECURITY-19
# Seconds: 5
# Cores: 0.5
"""Uid 0 without capabilities still has root's rights in three calls on the mount (SECURITY-13 by other inputs).

- Its truncation of another user's writable setuid file keeps the setuid bit (no CAP_FSETID).
- Its fchmod sets setgid on its own file after another client has changed the group to one that it is not in.
- Its futimens(UTIME_OMIT, UTIME_NOW) changes a file of mode 600 that another client has given to user 1000.
Expected (X9, C16): the results on tmpfs.
--control: the caller has uid 1001.
"""

import os
import struct

from mount_support import LIBC, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer, run_shell

LINUX_CAPABILITY_VERSION_3, UTIME_NOW, UTIME_OMIT = 0x20080522, (1 << 30) - 1, (1 << 30) - 2
CALLER_UID = 1001 if IS_CONTROL else 0


def change_files(descriptors):
    set_user(CALLER_UID)
    assert LIBC.capset(struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0), bytes(24)) == 0, "capset failed"
    os.ftruncate(descriptors["setuid"], 1)
    os.fchmod(descriptors["setgid"], 0o2755)
    LIBC.futimens(descriptors["time"], struct.pack("4q", 0, UTIME_OMIT, 0, UTIME_NOW))


def run_calls(cluster, root, other_root):
    descriptors = {
        name: os.open(f"{root}/{name}", os.O_CREAT | os.O_RDWR, 0o600) for name in ("setuid", "setgid", "time")
    }
    for descriptor in descriptors.values():
        os.chown(descriptor, CALLER_UID, CALLER_UID)
        os.utime(descriptor, (1, 1))
    for name, uid in [("setuid", 1000), ("setgid", CALLER_UID), ("time", 1000)]:
        os.chown(f"{other_root}/{name}", uid, 1000)
    os.chmod(f"{root}/setuid", 0o4777)
    assert cluster.wait_for_child(cluster.start_child(lambda: change_files(descriptors))) == 0, "a call failed"
    statuses = {name: os.stat(f"{other_root}/{name}") for name in descriptors}
    return oct(statuses["setuid"].st_mode), oct(statuses["setgid"].st_mode), statuses["time"].st_mtime != 1


def main():
    with Cluster(disk="file") as cluster:
        local = f"{cluster.directory}/local"
        run_shell(f"mkdir {local}; mount -t tmpfs none {local}")
        expected = run_calls(cluster, local, local)
        actual = run_calls(cluster, f"{cluster.start_mount()}/s0", f"{cluster.start_mount()}/s0")
        print(f"the two modes, and whether the mtime changed: expected {expected}, got {actual}")
        return actual != expected


run_reproducer(main)
