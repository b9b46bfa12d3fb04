# Bug: SECURITY-22
# Seconds: 5
# Cores: 0.5
"""Uid 0 in a user namespace that maps only itself (`unshare -Ur`, systemd's PrivateUsers=yes) has root's rights on the mount.

SECURITY-13 and SECURITY-19 by another input: the mount reads CapEff, which is full, and ignores that those capabilities cover
only the mapped ids. The caller keeps setuid at the truncation of another user's file, and changes the mode and the mtime of
files that another client has given to user 1000.
Expected (X9, C16): the results on tmpfs.
--control: the caller also drops its capabilities.
"""

import os
import pathlib
import struct

from mount_support import LIBC, Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer, run_shell

LINUX_CAPABILITY_VERSION_3, CLONE_NEWUSER = 0x20080522, 0x10000000


def change_files(descriptors):
    if LIBC.unshare(CLONE_NEWUSER):
        return 1
    for name, text in [("setgroups", "deny"), ("uid_map", "0 0 1"), ("gid_map", "0 0 1")]:
        pathlib.Path(f"/proc/self/{name}").write_text(text)
    if IS_CONTROL:
        assert LIBC.capset(struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0), bytes(24)) == 0, "capset failed"
    os.ftruncate(descriptors["setuid"], 1)
    try_call(os.fchmod, descriptors["mode"], 0o4777)
    try_call(os.utime, descriptors["time"], (2, 2))


def run_calls(cluster, root, other_root):
    descriptors = {
        name: os.open(f"{root}/{name}", os.O_CREAT | os.O_RDWR, 0o600) for name in ("setuid", "mode", "time")
    }
    for name, descriptor in descriptors.items():
        os.utime(descriptor, (1, 1))
        os.chown(f"{other_root}/{name}", 1000, 1000)
    os.chmod(f"{root}/setuid", 0o4777)
    exit_code = cluster.wait_for_child(cluster.start_child(lambda: change_files(descriptors)))
    require(exit_code == 0, f"the child exited with {exit_code}")
    statuses = {name: os.stat(f"{other_root}/{name}") for name in descriptors}
    return oct(statuses["setuid"].st_mode), oct(statuses["mode"].st_mode), statuses["time"].st_mtime


def main():
    with Cluster(disk="file") as cluster:
        local = f"{cluster.directory}/local"
        run_shell(f"mkdir {local}; mount -t tmpfs none {local}")
        expected = run_calls(cluster, local, local)
        actual = run_calls(cluster, f"{cluster.start_mount()}/s0", f"{cluster.start_mount()}/s0")
        print(f"the two modes and the mtime: expected {expected}, got {actual}")
        return actual != expected


run_reproducer(main)
