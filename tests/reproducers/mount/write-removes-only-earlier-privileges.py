# Bug: SECURITY-39
# Seconds: 4
# Cores: 1
"""A file stays open for writing, and has been written. It gets setuid or a capability, before or after a further write.

Expected, as on ext4: a write removes an earlier capability, and an earlier setuid unless the writer has `CAP_FSETID`.
What its own mount sets after the write remains. With --control the earlier changes use the writer's mount too.
"""

import itertools
import os
import stat
import struct

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

CAPABILITY_XATTR, CAP_SETUID = "security.capability", 7
CAPABILITY = struct.pack("<5I", 0x02000001, 1 << CAP_SETUID, 0, 0, 0)


def grant_privilege(path, privilege):
    if privilege == "setuid":
        os.chmod(path, 0o4777)
    else:
        os.setxattr(path, CAPABILITY_XATTR, CAPABILITY)


def has_privilege(path):
    return bool(os.stat(path).st_mode & stat.S_ISUID) or try_call(os.getxattr, path, CAPABILITY_XATTR) == CAPABILITY


def write_as_user(descriptor, uid):
    os.seteuid(uid)
    os.write(descriptor, b"data")
    os.seteuid(0)


def detect_bug():
    with Cluster(replica_count=1) as cluster:
        os.mkdir(data_directory := f"{cluster.directory}/data", 0o700)
        mounts = [cluster.start_mount(f"--data-directory {data_directory}") for _ in range(2)]
        wrong_count = 0
        cases = itertools.product(["setuid", "capability"], [0, 1000], [0, os.O_APPEND], [True, False])
        for index, (privilege, uid, flags, is_earlier) in enumerate(cases):
            path, other_path = (f"{mount}/s0/{index}" for mount in mounts)
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
            os.fchmod(descriptor, 0o777)
            write_as_user(descriptor, uid)
            os.fsync(descriptor)
            if is_earlier:
                grant_privilege(path if IS_CONTROL else other_path, privilege)
            write_as_user(descriptor, uid)
            if not is_earlier:
                grant_privilege(path, privilege)
            os.close(descriptor)
            is_expected = not is_earlier or (privilege, uid) == ("setuid", 0)
            if has_privilege(other_path) != is_expected:
                print(f"{privilege}, uid {uid}, flags {flags}, earlier {is_earlier}: expected it to remain: {is_expected}")
                wrong_count += 1
        return wrong_count


run_reproducer(detect_bug)
