"""A change of the mountpoint between a mount's check of it and its unmount."""

import os
import signal
import subprocess

from mount_support import Cluster
from reproducer import IS_CONTROL, require, run_shell, wait_until

DELAY_US = 3_000_000


def loses_other_filesystem(is_replaced):
    """Returns whether SIGTERM unmounts a tmpfs that replaces or covers the mount while strace delays its `umount2`."""
    with Cluster(replica_count=1) as cluster:
        trace_path = f"{cluster.directory}/trace"
        tracer = f"strace -D -f -o {trace_path} -e trace=umount2 -e inject=umount2:delay_enter={DELAY_US}"
        mount = cluster.start_mount(wrapper=tracer)
        descriptor = os.open(f"{mount}/s0", os.O_PATH)

        def change_mountpoint():
            run_shell(f"umount --lazy {mount}" if is_replaced else ":")
            run_shell(f"mount -t tmpfs other {mount}; touch {mount}/marker")

        def read_trace():
            return subprocess.check_output(["cat", trace_path], text=True)

        if IS_CONTROL:
            change_mountpoint()
        mount.process.send_signal(signal.SIGTERM)
        if not IS_CONTROL:
            require(wait_until(lambda: "umount2(" in read_trace(), 20), "the mount did not call umount2")
            change_mountpoint()
            require(" = " not in read_trace(), "umount2 returned before the change")
        mount.process.wait()
        os.close(descriptor)
        is_mounted = os.path.exists(f"{mount}/marker")
        print(f"the other filesystem is mounted: {is_mounted}")
        if is_mounted:
            run_shell(f"umount {mount}")
        return not is_mounted
