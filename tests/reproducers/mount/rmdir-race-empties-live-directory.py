# Bug: WRONG-3
# Race: the rotation must come between the lookup and the rmdir
# Seconds: 125
# Cores: 1
"""After an rmdir races with another client's rotation of that name, the mount shows a live directory as empty, and it
stays so.

A job on the first mount works in `out`, which holds a file. A cleaner on that mount calls rmdir("out"), which
normally fails with ENOTEMPTY. Another client renames `out` to `saved` and makes a new, empty `out`, which the rmdir
may rightly remove.
Expected: afterwards, with no call in flight, the first mount lists the file in `saved` and can create another there.
With the bug: the listing succeeds and is empty, and stat and create give ENOENT, for all users, also after the job
has left.
--rename: the cleaner renames an empty directory over `out` instead.
--two-mounts: the other client is a mount instead of `fs batch`, which takes hundreds of rounds.
--control: the rmdir runs after the rotation. No fault is injected.
"""

import functools
import os
import random
import subprocess
import sys
import threading
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S = 15 if IS_CONTROL else 120


def main():
    with Cluster(shard_count=2) as cluster:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        execute_request = cluster.start_batch()
        deadline, round_count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline:
            round_count += 1
            local, remote = f"{first_mount}/s0/{round_count}", f"{second_mount}/s0/{round_count}"
            assert execute_request("mkdir", path=f"/s0/{round_count}", shard=0)["ok"]
            os.mkdir(f"{local}/out")
            os.mknod(f"{local}/out/result.nc")
            os.chdir(f"{local}/out")
            is_rotated = threading.Event()
            os.mkdir(f"{local}/fresh")
            remove_directory = functools.partial(os.rename, f"{local}/fresh") if "--rename" in sys.argv else os.rmdir

            def remove_if_empty():
                while try_call(remove_directory, f"{local}/out") and not is_rotated.is_set():
                    pass

            cleaner = threading.Thread(target=remove_if_empty)
            if not IS_CONTROL:
                cleaner.start()
            time.sleep(random.random() * 0.002)
            if "--two-mounts" in sys.argv:
                os.rename(f"{remote}/out", f"{remote}/saved")
                os.mkdir(f"{remote}/out")
            else:
                parent = f"/s0/{round_count}"
                assert execute_request("rename", path=f"{parent}/out", to=f"{parent}/saved", durability="async")["ok"]
                assert execute_request("mkdir", path=f"{parent}/out", shard=0)["ok"]
            is_rotated.set()
            if IS_CONTROL:
                cleaner.start()
            cleaner.join()
            if try_call(os.listdir, f"{local}/saved") == ["result.nc"]:
                continue
            os.chdir("/")
            time.sleep(5)
            listing = subprocess.run(["ls", "-A", f"{local}/saved"], capture_output=True, text=True, cwd="/")
            print(f"round {round_count}, 5 s after the last mutation and after the job left the directory:")
            print(f"  second mount: listing {os.listdir(f'{remote}/saved')}")
            print(
                f"  first mount: ls exits with {listing.returncode} and prints {listing.stdout.split()}; "
                f"stat of the file: {try_call(os.stat, f'{local}/saved/result.nc')}; "
                f"create: {try_call(os.mknod, f'{local}/saved/new')}"
            )
            return int(listing.stdout.split() != ["result.nc"])
        print(f"all {round_count} listings were right")
        return 0


run_reproducer(main)
