# Bug: LOSS-33
# Seconds: 95
# Cores: 0.5
"""A mount whose new token arrives 2 s after `rotate-secrets --finish` loses all its open files a minute later.

One call in those 2 s stops the I/O thread. The mount continues in a new session and renews no handle of the old one.
Expected (C18): an open unlinked file survives a failover, because the mount was never silent for 60 s.
--control: no call is made until the token has arrived.
"""

import os
import shutil
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def main():
    with Cluster(disk="file") as cluster:
        operator_directory, client_directory = cluster.cluster_directory, f"{cluster.directory}/client"

        def copy_client_files():
            for name in ["topology.toml", "client.token"]:
                shutil.copy(f"{operator_directory}/{name}", client_directory)

        os.mkdir(client_directory)
        copy_client_files()
        cluster.cluster_directory = client_directory
        try:
            mount = cluster.start_mount()
        finally:
            cluster.cluster_directory = operator_directory
        descriptor = os.open(f"{mount}/s0/file", os.O_CREAT | os.O_RDWR)
        os.ftruncate(descriptor, 7)
        os.unlink(f"{mount}/s0/file")
        inode_count = cluster.get_inode_count()
        cluster.run_command("cluster rotate-secrets")
        cluster.run_command("cluster rotate-secrets --finish")
        if not IS_CONTROL:
            print(f"with the old token, a listing gives {try_call(os.listdir, mount.path)}")
        time.sleep(2)
        copy_client_files()
        require(wait_until(lambda: try_call(os.listdir, mount.path) == ["s0"], 10, 0.5), "the mount did not recover")
        for _ in range(75):
            time.sleep(1)
            os.listdir(mount.path)
        lost_count = inode_count - cluster.get_inode_count()
        cluster.run_command("cluster rolling-restart")
        result = try_call(lambda: os.fstat(descriptor).st_size)
        print(f"{lost_count} open inodes were reclaimed; after a rolling restart, fstat gives {result}")
        return lost_count != 0 or result != 7


run_reproducer(main)
