# Bug: WRONG-34
# Seconds: 10
# Cores: 0.5
"""mkdir by the present path gives ESTALE below directories that another client moved before the call. Nothing races.

On a caching mount, two moved directories on the path fail the call, also after the cache has expired. In a bind
mount whose original mountpoint is unmounted, one moved directory fails each repetition, until some other kind of call
looks up the new path.
--control: a stat of the new path precedes the mkdir.
"""

import os
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer, run_shell

CALL_COUNT = 5


def create_children(directory):
    if IS_CONTROL:
        os.stat(directory)
    return [try_call(os.mkdir, f"{directory}/child-{index}") for index in range(CALL_COUNT)]


def main():
    with Cluster() as cluster:
        cached_mount, mount = cluster.start_mount(), cluster.start_mount()
        run_shell(f"cd {cached_mount}/s0; mkdir -p old/first old/second new; stat {mount}/s0/old/first > /dev/null")
        cluster.run_command("fs mv /s0/old/first /s0/new/first")
        cluster.run_command("fs mv /s0/old/second /s0/new/first/second")
        time.sleep(2)
        cached_results = create_children(f"{cached_mount}/s0/new/first/second")
        print(f"two moved directories, mkdir results: {cached_results}")

        bind_path = f"{cluster.directory}/bind"
        run_shell(f"mkdir {bind_path}; mount --bind {mount} {bind_path}; umount {mount}")
        bind_results = create_children(f"{bind_path}/s0/new/first")
        run_shell(f"umount --lazy {bind_path}")
        print(f"bind mount, mkdir results: {bind_results}")
        return any(cached_results + bind_results)


run_reproducer(main)
