# Bug: SECURITY-5
# Race: a caller must be preempted between the reply to its setattr and the use of that reply
# Seconds: 25
# Cores: 2
"""A permission check uses the mode from before another client's completed chmod, while other threads set the times.

Threads of low priority share a busy core, so the kernel applies the replies to their `utimes` calls late.
Expected: a user's open of a FIFO fails after each chmod to 600.
--control: those threads call `fstat` instead.
"""

import os
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer

DURATION_S, THREAD_COUNT = 20, 4


def repeat_on_core(niceness, function):
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    os.nice(niceness)
    while True:
        function()


def check_opens(path, execute_request):
    set_user(1000)
    round_count, deadline = 0, time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        round_count += 1
        for mode, expected in (("666", None), ("600", "EACCES")):
            assert execute_request("setattr", path="/s0/fifo", mode=mode)["ok"]
            if (error := try_call(lambda: os.close(os.open(path, os.O_RDWR)))) != expected:
                print(f"round {round_count}: the open with mode {mode} gave {error or 'success'}")
                return 1
    print(f"all {round_count} rounds were right")
    return 0


def main():
    with Cluster(replica_count=1) as cluster:
        path, execute_request = f"{cluster.start_mount()}/s0/fifo", cluster.start_batch()
        os.mkfifo(path)
        descriptor = os.open(path, os.O_RDWR)
        for _ in range(THREAD_COUNT):
            cluster.start_child(lambda: repeat_on_core(19, lambda: (os.fstat if IS_CONTROL else os.utime)(descriptor)))
        cluster.start_child(lambda: repeat_on_core(0, lambda: None))
        exit_code = cluster.wait_for_child(cluster.start_child(lambda: check_opens(path, execute_request)))
        assert exit_code != 2, "the check raised an exception"
        return exit_code


run_reproducer(main)
