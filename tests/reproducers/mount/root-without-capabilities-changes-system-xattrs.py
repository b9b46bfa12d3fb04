# Bug: SECURITY-49
# Seconds: 5
# Cores: 1
"""A process with uid 0 and no capability changes the layout, the project and the ACL of another user's private file.

Linux leaves the check of `system.*` names to the filesystem, and checks an ACL against the owner that it last saw. The mount
sends uid 0 without its checks for a restricted root, and the service takes that for root.
Expected (client.md, Permissions; data.md; quotas.md): `EPERM`, as for a chmod, `user.*` and `trusted.*` of that caller.
With --control the caller has the uid 1001.
"""

import ctypes
import os
import struct

from mount_support import LIBC, Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

CAPABILITY_VERSION = 0x20080522
ENTRIES = [(0x01, 6, -1), (0x04, 6, -1), (0x20, 6, -1)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in ENTRIES)


def change_xattrs(descriptor, path):
    if IS_CONTROL:
        set_user(1001)
    assert LIBC.capset(ctypes.create_string_buffer(struct.pack("Ii", CAPABILITY_VERSION, 0)), bytes(24)) == 0
    assert try_call(os.chmod, path, 0o666) == "EPERM"
    results = [
        try_call(os.setxattr, descriptor, "system.posix_acl_access", ACL) or "ok",
        try_call(os.removexattr, path, "system.project") or "ok",
        try_call(os.setxattr, path, "system.layout", b"other") or "ok",
    ]
    print(f"{'uid 1001' if IS_CONTROL else 'uid 0 without capabilities'}: {results}", flush=True)
    return int("ok" in results)


def detect_bug():
    with Cluster(disk="file") as cluster:
        os.mkdir(data_directory := f"{cluster.directory}/data", 0o700)
        mount = cluster.start_mount(f"--data-directory {data_directory}")
        cluster.run_command("quota set --project /s0 --inodes 10")
        with open(path := f"{mount}/s0/private", "w") as file:
            file.write("data")
        descriptor = os.open(f"{mount}/s0/reassigned", os.O_CREAT | os.O_RDONLY, 0o600)
        cluster.run_command("fs chmod 600 /s0/private")
        cluster.run_command("fs chown 1000:1000 /s0/private /s0/reassigned")
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: change_xattrs(descriptor, path)))
        assert exit_code < 2
        print(f"the reassigned file has the mode {cluster.get_attributes('/s0/reassigned')['mode']}")
        print(cluster.run_command("quota show").stdout, end="")
        return exit_code


run_reproducer(detect_bug)
