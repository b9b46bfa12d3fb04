# Bug: OTHER-30
# Seconds: 5
# Cores: 0.5
"""The mount reads its callers' `syscall` files, with all six arguments and the stack and instruction pointers, and `stat`.

Expected (X10): it reads only `status` and `uid_map`.
--control: the user only creates a file.
"""

import os
import re
import subprocess
import time

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer


def change_files(path, remote_path):
    set_user(1000)
    os.mknod(f"{path}.new")
    if not IS_CONTROL:
        descriptor = os.open(path, os.O_RDWR)
        os.chown(remote_path, -1, 1000)
        # The first call may give ESTALE (WRONG-33).
        if try_call(os.fchmod, descriptor, 0o2750):
            os.fchmod(descriptor, 0o2750)
        os.link(path, f"{path}.link")
        os.unlink(f"{path}.link")


def main():
    with Cluster(disk="file") as cluster:
        mount, remote_mount = cluster.start_mount(), cluster.start_mount()
        path, remote_path, trace_path = f"{mount}/s0/file", f"{remote_mount}/s0/file", f"{cluster.directory}/trace"
        os.mknod(remote_path, 0o644)
        os.chown(remote_path, 1000, 50)
        tracer = subprocess.Popen(f"strace -qq -f -y -s 200 -e trace=read -o {trace_path} -p {mount.process.pid}".split())
        time.sleep(1)
        pid = cluster.start_child(lambda: change_files(path, remote_path))
        require(cluster.wait_for_child(pid) == 0, "the user's calls failed")
        tracer.terminate()
        tracer.wait()
        trace = open(trace_path).read()
        names = set(re.findall(rf"</proc/{pid}/(?:task/\d+/)?(\w+)>", trace))
        require("status" in names, "the trace lacks the read of `status`")
        print(f"files read: {sorted(names)}", *re.findall(r'syscall>, "\d[^"]*"', trace)[:1])
        return bool(names - {"status", "uid_map"})


run_reproducer(main)
