# Bug: SECURITY-46
# Race: a change arrives between the getattr and the getxattr of one permission check
# Seconds: 40
# Cores: 2
"""Several processes of one user call `access` on an inode, while another client takes it through a sequence of states.

Each sequence either denies the user in all of its states, or permits it in all.
Expected (acls.md, Access): every call has that result, on each kind of mount. With --control the state does not change.
"""

import ctypes
import errno
import mmap
import os
import struct
import time
from functools import partial

import flushline

from mount_support import IN_PID_NAMESPACE, LIBC, WITHOUT_HANDLES, Cluster, set_user
from reproducer import IS_CONTROL, run_reproducer

ACCESS_ACL, DEFAULT_ACL = "system.posix_acl_access", "system.posix_acl_default"
UID, GID, OTHER_UID, OTHER_GID = 1001, 2000, 1002, 2001
PROCESS_COUNT, STEP_COUNT = 3, 400
CURRENT_INDEX, STOP = PROCESS_COUNT, -1
MOUNTS = [("", ""), ("--no-leases", ""), ("--no-acls", ""), ("", IN_PID_NAMESPACE), ("", WITHOUT_HANDLES)]


def encode_acl(group, named_uid=None):
    """The owner and `named_uid` have all permissions, the owning group has `group`, and others have none."""
    named, mask = ([(0x02, 7, named_uid)], [(0x10, 7, -1)]) if named_uid else ([], [])
    entries = [(0x01, 7, -1), *named, (0x04, group, -1), *mask, (0x20, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)


# A step is an access ACL or a gid. Each inode starts with GID and the first ACL.
SEQUENCES = {
    "mask without its ACL": (False, [encode_acl(4), encode_acl(4, OTHER_UID)] * 4),
    "ACL without its mask": (True, [encode_acl(0, UID), encode_acl(7)] * 4),
    "ACL with an earlier group": (False, [encode_acl(4, OTHER_UID), OTHER_GID, encode_acl(7, OTHER_UID)]),
}


def count_wrong_results(directory, is_permitted, shared, process_index):
    os.chdir(directory)
    set_user(UID, [GID])
    while (index := shared[CURRENT_INDEX]) != STOP:
        error = ctypes.get_errno() if LIBC.access(b"%d" % index, os.W_OK) else 0
        assert error in (0, errno.EACCES, errno.ESTALE), error
        shared[process_index] += error == (errno.EACCES if is_permitted else 0)


def create_inode(client, directory, index, acl):
    """Every second inode is a directory with a default ACL, whose mode always has the flag of an ACL."""
    inode = (client.mkdir if index % 2 else client.create)(f"{directory}/{index}").id
    if index % 2:
        client.setxattr(inode, DEFAULT_ACL, encode_acl(0))
    client.setattr(inode, uid=1000, gid=GID)
    client.setxattr(inode, ACCESS_ACL, acl)
    return inode


def run_sequence(cluster, client, mount, directory, is_permitted, steps):
    client.mkdir(directory, mode=0o755)
    inodes = [create_inode(client, directory, index, steps[0]) for index in range(STEP_COUNT // len(steps))]
    shared = memoryview(mmap.mmap(-1, 8 * (PROCESS_COUNT + 1))).cast("q")
    count = partial(count_wrong_results, f"{mount}{directory}", is_permitted, shared)
    pids = [cluster.start_child(partial(count, index)) for index in range(PROCESS_COUNT)]
    for index, inode in enumerate(inodes):
        shared[CURRENT_INDEX] = index
        time.sleep(0.002)
        for step in [] if IS_CONTROL else steps[1:]:
            if isinstance(step, bytes):
                client.setxattr(inode, ACCESS_ACL, step)
            else:
                client.setattr(inode, gid=step)
    shared[CURRENT_INDEX] = STOP
    assert not any(map(cluster.wait_for_child, pids))
    return sum(shared[:PROCESS_COUNT])


def detect_bug():
    with Cluster(replica_count=1) as cluster:
        client, wrong_count = flushline.Client(cluster.cluster_directory), 0
        for index, (options, wrapper) in enumerate(MOUNTS):
            mount = cluster.start_mount(options, wrapper=wrapper)
            for name, (is_permitted, steps) in SEQUENCES.items():
                count = run_sequence(cluster, client, mount, f"/s0/{index} {name}", is_permitted, steps)
                print(f"mount {options or wrapper!r}, {name}: {count} wrong results", flush=True)
                wrong_count += count
        return wrong_count


run_reproducer(detect_bug)
