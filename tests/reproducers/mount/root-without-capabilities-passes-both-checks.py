# Bug: SECURITY-13
# Seconds: 5
# Cores: 0.5
"""Uid 0 without capabilities, as in a hardened service or container, changes other users' files on the mount.

The service takes it for root, and in two cases the kernel's check is missing, without a race:
- fchmod of a file that another client has since given to user 1000;
- a rename onto user 1000's directory in a sticky directory, if another client has moved it there.
Expected (X9, C16): EPERM, as on a local filesystem. The names of `trusted.` attributes are hidden too.
--control: a stat of each victim precedes the calls.
"""

import os
import struct

from mount_support import LIBC, Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer

LINUX_CAPABILITY_VERSION_3 = 0x20080522


def change_victims(root, descriptor):
    require(LIBC.capset(struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0), bytes(24)) == 0, "capset failed")
    if IS_CONTROL:
        os.fstat(descriptor)
        os.stat(f"{root}/sticky/victim")
    results = {
        "fchmod": try_call(os.fchmod, descriptor, 0o666),
        "rename": try_call(os.rename, f"{root}/sticky/own", f"{root}/sticky/victim"),
    }
    names = os.listxattr(descriptor)
    print(f"errors: {results}; extended attributes: {names}", flush=True)
    return int(set(results.values()) != {"EPERM"} or names != [])


def main():
    with Cluster(disk="file") as cluster:
        root = f"{cluster.start_mount()}/s0"
        for name in ("sticky", "sticky/own", "victim"):
            os.mkdir(f"{root}/{name}")
        os.chmod(f"{root}/sticky", 0o1777)
        descriptor = os.open(f"{root}/file", os.O_CREAT, 0o600)
        os.setxattr(descriptor, "trusted.name", b"")
        cluster.run_command("fs chown 1000:1000 /s0/file /s0/victim /s0/sticky")
        cluster.run_command("fs mv /s0/victim /s0/sticky/victim")
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: change_victims(root, descriptor)))
        require(exit_code in (0, 1), f"the child exited with {exit_code}")
        print({path: cluster.get_attributes(path)[key] for path, key in [("/s0/file", "mode"), ("/s0/sticky/victim", "uid")]})
        return exit_code


run_reproducer(main)
