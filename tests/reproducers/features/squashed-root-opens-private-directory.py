# Bug: WRONG-108
# Seconds: 3
# Cores: 1
"""On a mount of a `--root-squash` node, root opens a directory that only user 1000 may read.

Expected: root has the rights of user 65534, so the call fails with `EACCES`. With --control that user makes the call.
"""

import os

from features_helpers import Cluster, run_as_user
from reproducer import IS_CONTROL, run_reproducer


def shows_bug():
    with Cluster(1) as cluster:
        cluster.run_command("fs mkdir -m 700 /directory")
        cluster.run_command("fs chown 1000:1000 /directory")
        mountpoint = cluster.start_mount("", cluster.add_client("login", "--root-squash"))
        assert os.listdir(mountpoint) == ["directory", "s0"]
        result = run_as_user(65534 if IS_CONTROL else 0, lambda: os.open(mountpoint + "/directory", os.O_RDONLY))
        print(f"the open gave {result}")
        return result != "EACCES"


run_reproducer(shows_bug)
