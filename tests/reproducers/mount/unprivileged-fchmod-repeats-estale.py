# Bug: WRONG-33
# Seconds: 5
# Cores: 0.5
"""On a mount without CAP_DAC_READ_SEARCH and CAP_SYS_PTRACE, each fchmod gives ESTALE after another client's chgrp.

Expected: the second fchmod succeeds and sets the setgid bit, with and without leases.
--control: the mount has all capabilities.
"""

import os

from mount_support import WITHOUT_CAPABILITIES, Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer


def repeat_fchmod(path, remote_path):
    set_user(1000)
    descriptor = os.open(path, os.O_RDONLY)
    os.chown(remote_path, -1, 1000)
    results = [try_call(os.fchmod, descriptor, 0o2755) for _ in range(3)]
    mode = os.stat(remote_path).st_mode & 0o7777
    print(f"{path}: the fchmod calls gave {results}, and the mode is {mode:o}", flush=True)
    return int(any(results[1:]) or mode != 0o2755)


def main():
    with Cluster(replica_count=1) as cluster:
        remote_mount, exit_codes = cluster.start_mount(), []
        for options in ("", "--no-leases"):
            mount = cluster.start_mount(options, wrapper="" if IS_CONTROL else WITHOUT_CAPABILITIES)
            for create in (os.mknod, os.mkdir):
                paths = [f"{root}/s0/{len(exit_codes)}" for root in (mount, remote_mount)]
                create(paths[1])
                os.chown(paths[1], 1000, 50)
                exit_codes.append(cluster.wait_for_child(cluster.start_child(lambda paths=paths: repeat_fchmod(*paths))))
        require(set(exit_codes) <= {0, 1}, f"the children exited with {exit_codes}")
        return any(exit_codes)


run_reproducer(main)
