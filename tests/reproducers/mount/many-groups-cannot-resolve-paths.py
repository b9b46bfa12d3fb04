# Bug: WRONG-68
# Seconds: 5
# Cores: 0.5
"""A user with over 1,024 supplementary groups can resolve no path on the mount, because a lookup now carries the groups.

Expected: `stat` and `getxattr` of a world-readable directory succeed, as in the previous release.
--control: the user has 1,024 groups.
"""

import os

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer


def read_directory(path):
    set_user(1000, range(5000, 5000 + (1024 if IS_CONTROL else 1025)))
    results = [try_call(lambda: os.stat(path) and "found"), try_call(os.getxattr, path, "user.name")]
    print(f"stat and getxattr: {results}; listdir: {try_call(os.listdir, path)}", flush=True)
    return int(results != ["found", b"value"])


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        path = f"{cluster.start_mount()}/s0"
        os.setxattr(path, "user.name", b"value")
        return cluster.wait_for_child(cluster.start_child(lambda: read_directory(path)))


run_reproducer(main)
