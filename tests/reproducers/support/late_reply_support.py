"""Permission checks while threads of low priority share a busy core, so that the kernel applies their replies late."""

import os
import time

from mount_support import set_user, try_call

THREAD_COUNT = 4


def repeat_on_core(niceness, function):
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    os.nice(niceness)
    while True:
        function()


def repeat_checks(name, check_access, execute_request, duration_s):
    set_user(1000)
    round_count, deadline = 0, time.monotonic() + duration_s
    while time.monotonic() < deadline:
        round_count += 1
        for mode, expected in (("777", None), ("700", "EACCES")):
            assert execute_request("setattr", path=f"/s0/{name}", mode=mode)["ok"]
            if (error := try_call(check_access)) != expected:
                print(f"round {round_count}: the access to {name} with mode {mode} gave {error or 'success'}")
                return 1
    print(f"all {round_count} rounds on {name} were right")
    return 0


def find_wrong_check(cluster, root, name, use_descriptor, duration_s):
    """Returns whether a user's access ignores a completed chmod, while threads call `use_descriptor` on the inode.

    `name` is "fifo" or "directory", which this creates in `root`/s0.
    """
    path, execute_request = f"{root}/s0/{name}", cluster.start_batch()
    (os.mkfifo if name == "fifo" else os.mkdir)(path)
    descriptor = os.open(path, os.O_RDWR if name == "fifo" else os.O_RDONLY)

    def check_access():
        if name == "fifo":
            os.close(os.open(path, os.O_RDWR))
        else:
            os.fchdir(descriptor)

    functions = [(19, lambda: use_descriptor(descriptor))] * THREAD_COUNT + [(0, lambda: None)]
    pids = [cluster.start_child(lambda arguments=arguments: repeat_on_core(*arguments)) for arguments in functions]
    checker = cluster.start_child(lambda: repeat_checks(name, check_access, execute_request, duration_s))
    exit_code = cluster.wait_for_child(checker)
    for pid in reversed(pids):
        cluster.stop_child(pid)
    assert exit_code != 2, "the check raised an exception"
    return exit_code
