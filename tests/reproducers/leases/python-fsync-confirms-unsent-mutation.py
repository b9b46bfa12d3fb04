# Bug: LOSS-79
# Seconds: 15
# Cores: 1
"""Mutations of the Python library raise `ETIMEDOUT`, the next fsync succeeds, and they were never executed.

The shard is paused for longer than the timeout during a `setxattr`, a `removexattr` and a `setattr` by path.
Expected (semantics.md, fsync; client.md, Errors): after `ETIMEDOUT`, a successful fsync means that the mutation is
saved. A call whose path could not be resolved gives `EAGAIN`. With --control the calls name the inode by id.
"""

import errno
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

PATH = "/s0/file"


def detect_bug():
    with Cluster() as cluster, flushline.Client(cluster.cluster_directory, timeout_s=2) as client:
        inode_id = client.create(PATH, xattrs={"user.old": b"1"}).id
        inode = inode_id if IS_CONTROL else PATH
        calls = {
            "setxattr": (lambda: client.setxattr(inode, "user.new", b"1"), lambda: "user.new" in client.listxattr(PATH)),
            "removexattr": (lambda: client.removexattr(inode, "user.old"), lambda: "user.old" not in client.listxattr(PATH)),
            "setattr": (lambda: client.setattr(inode, mode=0o600), lambda: client.stat(PATH).mode & 0o777 == 0o600),
        }
        unsaved_names = []
        for name, (execute_call, has_effect) in calls.items():
            # The cached path expires.
            time.sleep(2.2)
            cluster.inject_fault("pause")
            try:
                execute_call()
                require(False, f"{name} succeeded during the outage")
            except OSError as error:
                call_errno = error.errno
            cluster.inject_fault("resume")
            cluster.run_command("fs stat /")
            try:
                client.fsync()
                is_confirmed = True
            except OSError:
                is_confirmed = False
            print(f"{name}: {errno.errorcode[call_errno]}; fsync succeeded: {is_confirmed}; has an effect: {has_effect()}")
            if call_errno == errno.ETIMEDOUT and is_confirmed and not has_effect():
                unsaved_names.append(name)
        if unsaved_names:
            print(f"fsync succeeded, but these calls have no effect: {unsaved_names}")
        return bool(unsaved_names)


run_reproducer(detect_bug)
