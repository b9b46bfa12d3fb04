# Bug: OTHER-26
# Seconds: 10
# Cores: 1
"""inotify reports no IN_DELETE_SELF if the process that removed a file's first link is busy, or hidden from the mount.

--control: the mount sees that process exit before the second unlink.
"""

import os
import select

from mount_support import IN_PID_NAMESPACE, LIBC, WITHOUT_HANDLES, Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

IN_DELETE_SELF, EVENT_TIMEOUT_S = 0x400, 5


def unlink_and_spin(path):
    os.unlink(path)
    while not IS_CONTROL:
        pass


def misses_event(cluster, wrapper, operation):
    directory = f"{cluster.start_mount(wrapper='' if IS_CONTROL else wrapper)}/s0"
    first_path, last_path, new_path = (f"{directory}/{name}" for name in ("first", "last", "new"))
    os.mknod(first_path)
    os.mknod(new_path)
    os.link(first_path, last_path)
    descriptor = LIBC.inotify_init1(0)
    require(LIBC.inotify_add_watch(descriptor, last_path.encode(), IN_DELETE_SELF) > 0, "inotify_add_watch failed")
    pid = cluster.start_child(lambda: unlink_and_spin(first_path))
    require(wait_until(lambda: "first" not in os.listdir(directory), 20), "the first link remains")
    if IS_CONTROL:
        cluster.wait_for_child(pid)
    if operation == "rename":
        os.rename(new_path, last_path)
    else:
        os.unlink(last_path)
    has_event = bool(select.select([descriptor], [], [], EVENT_TIMEOUT_S)[0])
    print(f"wrapper {wrapper!r}, {operation}: IN_DELETE_SELF arrived: {has_event}")
    if not IS_CONTROL:
        cluster.stop_child(pid)
    for name in os.listdir(directory):
        os.unlink(f"{directory}/{name}")
    return not has_event


def main():
    with Cluster(replica_count=1) as cluster:
        wrappers = "", WITHOUT_HANDLES, IN_PID_NAMESPACE
        return sum(misses_event(cluster, wrapper, call) for wrapper in wrappers for call in ("unlink", "rename"))


run_reproducer(main)
