# Bug: SECURITY-45
# Seconds: 3
# Cores: 1
"""An ACL denies one user everything on a FIFO, a directory and a file that all others may use. The mount has `--no-acls`.

Expected (acls.md): the open of the FIFO, `chdir` and `access` fail for that user alone, and the mount refuses changes of ACLs.
With --control the mount lacks that option.
"""

import os
from functools import partial

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DENIED_UID, OTHER_UID = 1001, 1002


def count_successes(directory, uid):
    set_user(uid)
    results = [
        try_call(os.open, f"{directory}/fifo", os.O_RDWR) != "EACCES",
        try_call(os.chdir, f"{directory}/directory") != "EACCES",
        os.access(f"{directory}/file", os.R_OK),
    ]
    print(f"uid {uid} may open the FIFO, enter the directory, read the file: {results}", flush=True)
    return sum(results)


def detect_bug():
    with Cluster(replica_count=1) as cluster:
        directory = f"{cluster.start_mount('' if IS_CONTROL else '--no-acls')}/s0"
        os.mkfifo(f"{directory}/fifo")
        os.mkdir(f"{directory}/directory")
        os.mknod(f"{directory}/file")
        for command in "chmod 777", f"setfacl -m u:{DENIED_UID}:---":
            cluster.run_command(f"fs {command} /s0/fifo /s0/directory /s0/file")
        assert IS_CONTROL or try_call(os.removexattr, f"{directory}/file", "system.posix_acl_access") == "ENOTSUP"
        pids = [cluster.start_child(partial(count_successes, directory, uid)) for uid in (DENIED_UID, OTHER_UID)]
        return list(map(cluster.wait_for_child, pids)) != [0, 3]


run_reproducer(detect_bug)
