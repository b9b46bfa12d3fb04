# Bug: WRONG-33
# Seconds: 10
# Cores: 0.5
"""On a caching mount, each fchmod gives ESTALE after another client's chgrp, also long after the cache has expired.

User 1000 has its file of group 50 open, and is not in that group. It changes the group to 1000 on a second mount.
Expected: at most the first fchmod fails, because docs/spec/client.md tells the caller to repeat it.
--control: the mount has no leases.
"""

import os
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

CALL_COUNT, INTERVAL_S = 5, 1


def repeat_fchmod(path, remote_path):
    set_user(1000)
    descriptor = os.open(path, os.O_RDWR)
    os.chown(remote_path, -1, 1000)
    results = []
    for _ in range(CALL_COUNT):
        time.sleep(INTERVAL_S)
        results.append(try_call(os.fchmod, descriptor, 0o600))
    print(f"{results.count('ESTALE')} of {CALL_COUNT} fchmod calls gave ESTALE: {results}", flush=True)
    return int(any(results[1:]))


def main():
    with Cluster() as cluster:
        mounts = cluster.start_mount("--no-leases" if IS_CONTROL else ""), cluster.start_mount()
        path, remote_path = (f"{mount}/s0/file" for mount in mounts)
        os.mknod(remote_path, 0o644)
        os.chown(remote_path, 1000, 50)
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: repeat_fchmod(path, remote_path)))
        assert exit_code in (0, 1), f"the child exited with {exit_code}"
        return exit_code


run_reproducer(main)
