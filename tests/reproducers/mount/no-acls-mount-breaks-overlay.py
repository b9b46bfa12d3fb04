# Bug: SECURITY-45
# Seconds: 5
# Cores: 0.5
"""A directory of a mount with `--no-acls` is the lower layer of an overlay, as for a container's image. No inode has an ACL.
overlayfs reads the lower inode's ACL for its own permission check, without a getattr. `EOPNOTSUPP` would fail
that check for everyone but the owner.

Expected: a user reads a file with mode 644. With --control the mount has no `--no-acls`.
"""

import os
import pathlib

from features_helpers import Cluster, run_as_user
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_overlay():
    with Cluster(1, "--replicas 1 --disk file") as cluster:
        mountpoint = cluster.start_mount(f"--data-directory {cluster.data_directory} {'' if IS_CONTROL else '--no-acls'}")
        os.chdir(cluster.directory)
        run_shell(f"umask 22; echo -n data > {mountpoint}/s0/file; mkdir empty merged")
        run_shell(f"mount -t overlay overlay -o lowerdir={mountpoint}/s0:empty merged")
        result = run_as_user(1001, pathlib.Path("merged/file").read_text)
        run_shell("umount merged")
        print(f"read through the overlay: {result}")
        return result != "data"


run_reproducer(test_overlay)
