# Bug: SECURITY-14
# Race: an older getattr reply must be applied during the permission check
# Seconds: 25
# Cores: 2
"""In a bind mount whose original is unmounted, a user opens root's FIFO after another client's completed chmod to 600.

The mount runs as root with all capabilities, but refreshes the kernel's attributes only through its mountpoint.
Expected (X9, C16): EACCES.
--control: the original stays mounted.
"""

import os
import time

from late_reply_support import repeat_on_core
from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer, run_shell

DURATION_S, THREAD_COUNT = 25, 8


def check_opens(descriptor, execute_request):
    set_user(1000)
    path, round_count, deadline = f"/proc/self/fd/{descriptor}", 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        round_count += 1
        for mode in ("666", "600"):
            assert execute_request("setattr", path="/s0/fifo", mode=mode)["ok"]
            if try_call(lambda: os.close(os.open(path, os.O_RDWR))) is None and mode == "600":
                print(f"round {round_count}: the open with mode 600 succeeded", flush=True)
                return 1
    print(f"all {round_count} opens with mode 600 failed", flush=True)
    return 0


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        mount, bind_path, execute_request = cluster.start_mount(), f"{cluster.directory}/bind", cluster.start_batch()
        run_shell(f"mkdir {bind_path}; mount --bind {mount} {bind_path}" + ("" if IS_CONTROL else f"; umount {mount}"))
        os.mkfifo(f"{bind_path}/s0/fifo")
        descriptor = os.open(f"{bind_path}/s0/fifo", os.O_PATH)
        for _ in range(THREAD_COUNT):
            cluster.start_child(lambda: repeat_on_core(19, lambda: os.fstat(descriptor)))
        cluster.start_child(lambda: repeat_on_core(0, lambda: None))
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: check_opens(descriptor, execute_request)))
        run_shell(f"umount --lazy {bind_path}")
        require(exit_code in (0, 1), f"the child exited with {exit_code}")
        return exit_code


run_reproducer(main)
