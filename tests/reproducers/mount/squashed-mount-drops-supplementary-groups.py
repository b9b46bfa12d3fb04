# Bug: WRONG-121
# Seconds: 3
# Cores: 0.5
"""On a mount of a node with root squash, root loses its supplementary groups, although `fs` on that node keeps them.

Expected (credentials.md, Restrictions): only each id 0 becomes 65534, so a member of group 100 may write its directory.
With --control, 100 is the primary group.
"""

import os
import subprocess

from mount_support import Cluster, try_call
from reproducer import BINARY, IS_CONTROL, run_reproducer


def create_files(node_directory, mount):
    os.setgid(100) if IS_CONTROL else os.setgroups([100])
    subprocess.run([BINARY, "fs", "create", "/s0/first", "--cluster", node_directory], check=True)
    result = try_call(os.mknod, f"{mount}/s0/second")
    print(f"create with fs: ok; create on the mount: {result or 'ok'}", flush=True)
    return int(bool(result))


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command("fs chown 1000:100 /s0")
        cluster.run_command("fs chmod 770 /s0")
        cluster_directory, node_directory = cluster.cluster_directory, f"{cluster.directory}/node"
        cluster.run_command(f"cluster add-client node {node_directory} --root-squash")
        cluster.cluster_directory = node_directory
        mount = cluster.start_mount()
        cluster.cluster_directory = cluster_directory
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: create_files(node_directory, mount)))
        assert exit_code < 2
        return exit_code


run_reproducer(detect_bug)
