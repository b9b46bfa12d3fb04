# Bug: WRONG-61
# Seconds: 5
# Cores: 0.5
"""chown(-1, -1) on the mount keeps setuid and setgid, and a chown that clears them needs no right to change the mode.

Expected: the results on a local filesystem. --control: the files have neither bit.
"""

import errno
import os
import stat
import struct

from mount_support import LIBC, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer

LINUX_CAPABILITY_VERSION_3, CAP_CHOWN, CAP_FOWNER, OWNER = 0x20080522, 1 << 0, 1 << 3, 1000
# The caller's uid and capabilities, the new uid, the mode, and the expected errno and mode.
CASES = [
    (OWNER, 0, -1, 0o6777, 0, 0o777),
    (OWNER, 0, -1, 0o2755, 0, 0o755),
    (OWNER, 0, -1, 0o2644, 0, 0o2644),
    (OWNER + 1, 0, -1, 0o4777, errno.EPERM, 0o4777),
    (OWNER + 1, 0, -1, 0o644, 0, 0o644),
    (0, CAP_FOWNER, -1, 0o4755, 0, 0o755),
    (0, CAP_CHOWN, -1, 0o4755, errno.EPERM, 0o4755),
    (0, CAP_CHOWN, 7, 0o4755, errno.EPERM, 0o4755),
    (0, CAP_CHOWN, 7, 0o755, 0, 0o755),
]


def call_chown(path, uid, capabilities, new_uid):
    set_user(uid)
    header = struct.pack("Ii", LINUX_CAPABILITY_VERSION_3, 0)
    assert LIBC.capset(header, struct.pack("6I", capabilities, capabilities, 0, 0, 0, 0)) == 0, "capset failed"
    try:
        os.chown(path, new_uid, -1)
    except OSError as error:
        return error.errno


def main():
    with Cluster(disk="file") as cluster:
        mount, wrong_count = cluster.start_mount(), 0
        for index, (*call, mode, expected_errno, expected_mode) in enumerate(CASES):
            if IS_CONTROL:
                mode, expected_errno, expected_mode = mode & 0o777, 0, mode & 0o777
            path = f"{mount}/s0/{index}"
            os.mknod(path)
            os.chown(path, OWNER, OWNER)
            os.chmod(path, mode)
            error = cluster.wait_for_child(cluster.start_child(lambda path=path, call=call: call_chown(path, *call)))
            new_mode = stat.S_IMODE(os.stat(path).st_mode)
            if (error, new_mode) != (expected_errno, expected_mode):
                print(
                    f"case {index}: expected errno {expected_errno} and mode {expected_mode:o}, got {error} and {new_mode:o}"
                )
                wrong_count += 1
        return wrong_count


run_reproducer(main)
