# Bug: CRASH-3
# Race: several hundred calls must wait at the chmod
# Seconds: 10
# Cores: 2
"""A chmod of a directory that several hundred threads use aborts the mount with a stack overflow. No fault is injected.

1,500 threads of user 1000 poll with stat for their own files in one directory, and that user changes the directory's
mode.
Expected: every call succeeds, and the mount keeps serving. A truncation of a file that they all stat has the same
effect.
--control: the chmod sets the mode that the directory already has.
"""

import os
import resource
import threading
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

THREAD_COUNT = 1500
CHMOD_COUNT = 10


def run_job(directory):
    os.chdir(directory)
    set_user(1000)
    os.mkdir("job", 0o755)
    barrier = threading.Barrier(THREAD_COUNT + 1)

    def poll_file(index):
        barrier.wait()
        while try_call(os.stat, f"job/input-{index}") == "ENOENT":
            pass

    threading.stack_size(256 << 10)
    for index in range(THREAD_COUNT):
        threading.Thread(target=poll_file, args=(index,), daemon=True).start()
    barrier.wait()
    for index in range(CHMOD_COUNT):
        time.sleep(0.5)
        if error := try_call(os.chmod, "job", 0o755 if IS_CONTROL or index % 2 else 0o775):
            print(f"after {index} successful chmod calls, the next gave {error}")
            return 1
    return 0


def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with Cluster() as cluster:
        mount = cluster.start_mount()
        job_exit_code = cluster.wait_for_child(cluster.start_child(lambda: run_job(f"{mount}/s0")))
        time.sleep(0.5)
        if mount.process.poll() is None:
            print("the mount still serves")
            return job_exit_code
        print(f"the mount exited with {mount.process.returncode}; ls by root: {try_call(os.listdir, mount.path)}")
        print(mount.read_log().split("\n", 1)[1].strip())
        return 1


run_reproducer(main)
