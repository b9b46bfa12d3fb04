# Bug: WRONG-109
# Race: the other client's setxattr must return within 10 ms after the fstat
# Seconds: 10
# Cores: 1
"""A thread calls `fstat` on another user's file. Another client then sets an ACL, and the thread calls `fgetxattr`.

Expected: it gets the ACL, which was saved before the call began. With --control it waits for 50 ms first.
"""

import os
import struct
import time

import flushline

from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

NAME, UNDEFINED_ID = "system.posix_acl_access", 0xFFFFFFFF
ENTRIES = [(1, 6, UNDEFINED_ID), (2, 0, 3000), (4, 4, UNDEFINED_ID), (16, 4, UNDEFINED_ID), (32, 4, UNDEFINED_ID)]
ACL = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in ENTRIES)


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1 --disk simulated", is_quiet=True)
    mountpoint, client, miss_count = cluster.start_mount("mount"), flushline.Client("cluster"), 0
    for index in range(50):
        inode_id = client.create(f"/file{index}").id
        client.setattr(inode_id, uid=1000)
        descriptor = os.open(mountpoint / f"file{index}", os.O_RDONLY)
        os.fstat(descriptor)
        client.setxattr(inode_id, NAME, ACL)
        time.sleep(0.05 * IS_CONTROL)
        miss_count += try_call(os.getxattr, descriptor, NAME) != ACL
        os.close(descriptor)
    print_event(f"{miss_count} of 50 calls of fgetxattr miss the ACL")
    return miss_count > 0


run_reproducer(main)
