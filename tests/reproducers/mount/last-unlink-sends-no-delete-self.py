# Bug: OTHER-26
# Seconds: 10
# Cores: 0.5
"""inotify reports no IN_DELETE_SELF if two processes remove the two links of a file, one after another on one mount.

For 10 s after the first unlink, a lookup tells the kernel one link too many, so its count never reaches 0.
--control: one thread removes both links.
"""

import os
import select
import subprocess

from mount_support import LIBC, Cluster
from reproducer import IS_CONTROL, run_reproducer

IN_DELETE_SELF, EVENT_TIMEOUT_S = 0x400, 5


def main():
    with Cluster() as cluster:
        mount = cluster.start_mount()
        paths = [f"{mount}/s0/{name}" for name in ("temporary", "file")]
        os.mknod(paths[0])
        os.link(*paths)
        descriptor = LIBC.inotify_init1(0)
        assert LIBC.inotify_add_watch(descriptor, paths[1].encode(), IN_DELETE_SELF) > 0, "inotify_add_watch failed"
        for path in paths:
            if IS_CONTROL:
                os.unlink(path)
            else:
                subprocess.run(["rm", path], check=True)
        assert os.listdir(f"{mount}/s0") == [], "a link remains"
        has_event = bool(select.select([descriptor], [], [], EVENT_TIMEOUT_S)[0])
        print(f"both links are removed; IN_DELETE_SELF arrived: {has_event}")
        return not has_event


run_reproducer(main)
