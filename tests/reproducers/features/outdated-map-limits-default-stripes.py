# Bug: WRONG-105
# Seconds: 5
# Cores: 0.5
"""A node whose files predate `add-shards` uses its old shard count.

The control writes the node's files after `add-shards`.
Expected: a mkdir gets the default of 3 stripes, and that default can be set.
"""

import json
import shutil

from features_helpers import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(2) as cluster:
        node_directory = cluster.add_client("worker")
        cluster.run_command("cluster add-shards 1")
        if IS_CONTROL:
            node_directory = cluster.add_client("new-worker")
        cluster.run_command("fs set-default-stripes 3 /")
        copies = [shutil.copytree(node_directory, f"{node_directory}-{index}") for index in range(2)]
        problems = []
        if (result := cluster.run_command("fs set-default-stripes 3 /", False, copies[0])).returncode:
            problems.append(result.stderr.strip())
        cluster.run_command("fs mkdir /new", client_directory=copies[1])
        if (stripe_count := json.loads(cluster.run_command("export /new").stdout.split("\n")[0])["stripes"]) != 3:
            problems.append(f"/new has {stripe_count} stripes instead of 3")
        if problems:
            print(f"with an outdated map: {problems}")
        return problems


run_reproducer(detect_bug)
