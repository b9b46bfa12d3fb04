# Bug: CRASH-2
# Seconds: 5
# Cores: 1
"""A mount whose log cannot be written aborts at its first warning.

The mount's standard error is a file on a filesystem that has become full. One call then times out on a paused shard.
Expected: that call gives ETIMEDOUT, and the mount keeps serving. With the bug: SIGABRT, and ENOTCONN for all users.
--closed-pipe: standard error is instead a pipe whose reader has exited, as after a restart of the log collector.
--control: the log's filesystem has space.
"""

import os
import resource
import subprocess
import sys
import time

from mount_support import LIBC, MNT_DETACH, Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    with Cluster(shard_count=2) as cluster:
        log_directory = f"{cluster.directory}/log"
        os.mkdir(log_directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "log", log_directory], check=True)
        log = os.open(f"{log_directory}/messages", os.O_CREAT | os.O_WRONLY | os.O_APPEND)
        LIBC.umount2(log_directory.encode(), MNT_DETACH)
        has_pipe = "--closed-pipe" in sys.argv
        mount = cluster.start_mount("--timeout 2", stderr=subprocess.PIPE if has_pipe else log)
        os.listdir(mount.path)
        if has_pipe and not IS_CONTROL:
            mount.process.stderr.close()
        elif not IS_CONTROL:
            os.write(log, bytes(1 << 20))
            assert try_call(os.write, log, b"x") == "ENOSPC"
        cluster.inject_fault("pause", 1)
        print("stat on the paused shard:", try_call(os.stat, f"{mount}/s1"))
        cluster.inject_fault("resume", 1)
        time.sleep(2)
        print(
            f"after the outage: listing {try_call(os.listdir, mount.path)}, exit code of the mount {mount.process.poll()}"
        )
        return int(mount.process.poll() is not None)


run_reproducer(main)
