# Bug: WRONG-34
# Expected failure: 'ESTALE'
# Race: a rename must hold the kernel's rename lock, and not have sent its request, when the lookup of the name returns
# Seconds: 5
# Cores: 1
"""mkdir of the new name of a directory that another client has moved gives ESTALE while other processes rename files.

Each rename has a new thread, which the mount cannot pause beforehand. Expected: EEXIST.
--control: nothing else is renamed.
"""

import collections
import os
import threading

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

ROUND_COUNT, RENAMER_COUNT = 50, 2


def repeat_rename(first_path, second_path):
    os.mknod(first_path)
    while True:
        for paths in (first_path, second_path), (second_path, first_path):
            thread = threading.Thread(target=os.rename, args=paths)
            thread.start()
            thread.join()


def main():
    with Cluster(replica_count=1) as cluster:
        root, execute_request = f"{cluster.start_mount()}/s0", cluster.start_batch()
        for name in ("old", "new", "left", "right"):
            os.mkdir(f"{root}/{name}")
        for index in range(0 if IS_CONTROL else RENAMER_COUNT):
            cluster.start_child(lambda index=index: repeat_rename(f"{root}/left/{index}", f"{root}/right/{index}"))
        results = collections.Counter()
        for index in range(ROUND_COUNT):
            os.mkdir(f"{root}/old/{index}")
            assert execute_request("rename", path=f"/s0/old/{index}", to=f"/s0/new/{index}")["ok"]
            results[try_call(os.mkdir, f"{root}/new/{index}")] += 1
        print(f"results of mkdir: {dict(results)}")
        return set(results) != {"EEXIST"}


run_reproducer(main)
