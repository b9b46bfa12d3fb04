# Bug: WRONG-107
# Seconds: 3
# Cores: 1
"""A Python consumer reads the `setattr` record of a chmod of a striped directory with 10 subdirectories.

The control uses an ordinary directory.

Expected: the record's `inode` is the directory's state after the change.
"""

import flushline

from features_helpers import Cluster
from reproducer import IS_CONTROL, run_reproducer


def shows_bug():
    with Cluster(2) as cluster, flushline.Client(cluster.cluster_directory) as client:
        client.mkdir("/directory", stripe_count=0 if IS_CONTROL else 2)
        for index in range(10):
            client.mkdir(f"/directory/{index}")
        client.register_consumer("index")
        client.setattr("/directory", mode=0o700)
        with client.open_changelog("index") as reader:
            change = list(reader)[-1]
        assert change.operation == "setattr", change
        actual, expected = ((it.size, it.link_count) for it in (change.inode, client.stat("/directory")))
        if actual != expected:
            print(f"the record has the size and link count {actual}, but the directory has {expected}")
        return actual != expected


run_reproducer(shows_bug)
