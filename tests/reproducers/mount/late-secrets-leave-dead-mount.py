# Bug: HANG-35
# Seconds: 10
# Cores: 0.5
"""An idle mount whose new token arrives after `rotate-secrets --finish` fails for good, and does not exit.

--control: the token arrives before --finish.
"""

import os
import shutil
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer, wait_until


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
        cluster.run_command("cluster rotate-secrets")
        if IS_CONTROL:
            copy_client_files()
        os.listdir(mount.path)
        cluster.run_command("cluster rotate-secrets --finish")
        time.sleep(3)
        copy_client_files()
        wait_until(lambda: try_call(os.listdir, mount.path) == ["s0"] or mount.process.poll() is not None, 5, 0.5)
        result = try_call(os.listdir, mount.path)
        print(f"with the new token, a listing gives {result}; the mount's exit code is {mount.process.poll()}")
        return int(result != ["s0"] and mount.process.poll() is None)


run_reproducer(main)
