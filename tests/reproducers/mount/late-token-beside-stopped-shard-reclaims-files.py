# Bug: LOSS-45
# Seconds: 110
# Cores: 0.5
"""LOSS-33 remains if one shard is stopped: the mount loses open unlinked files of the healthy shard.

The mount opens its files again 256 at a time, whatever their shards. Those of the stopped shard take all 256 slots for
30 s each, so the files of the healthy shard wait until their old handles have expired.
Expected (C18): the open unlinked files of the healthy shard survive, because the mount was never silent for 60 s.
--control: the token is not late.
"""

import os
import resource
import shutil
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

STOPPED_FILE_COUNT, HEALTHY_FILE_COUNT = 2000, 100


def main():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    with Cluster(shard_count=2) as cluster:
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
        for index in range(STOPPED_FILE_COUNT):
            os.open(f"{mount}/s1/{index}", os.O_CREAT | os.O_RDWR)
        descriptors = [os.open(f"{mount}/s0/{index}", os.O_CREAT | os.O_RDWR) for index in range(HEALTHY_FILE_COUNT)]
        for index, descriptor in enumerate(descriptors):
            os.ftruncate(descriptor, 7)
            os.unlink(f"{mount}/s0/{index}")
        cluster.run_command("cluster rotate-secrets")
        if IS_CONTROL:
            copy_client_files()
        cluster.run_command("cluster rotate-secrets --finish")
        print(f"after the rotation, a listing gives {try_call(os.listdir, f'{mount}/s0')}")
        cluster.inject_fault("power-loss", 1)
        time.sleep(2)
        copy_client_files()
        require(wait_until(lambda: try_call(os.listdir, f"{mount}/s0") == [], 10, 0.5), "the mount did not recover")
        for _ in range(75):
            time.sleep(1)
            os.listdir(f"{mount}/s0")
        cluster.inject_fault("power-on", 1)
        cluster.run_command("cluster rolling-restart")
        results = [try_call(lambda: os.fstat(descriptor).st_size) for descriptor in descriptors]
        errors = [result for result in results if result != 7]
        print(f"after a rolling restart, fstat fails for {len(errors)} of {len(results)} files with {set(errors)}")
        return bool(errors)


run_reproducer(main)
