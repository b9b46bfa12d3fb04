# Bug: OTHER-47
# Seconds: 8
# Cores: 0.5
"""`fs batch --concurrency 2` does not exit when it cannot write a reply, and executes the next request that arrives.

Its output is /dev/full, and its input stays open, as that of a caller that waits for the reply.
Expected, as in the previous release: exit code 4 at once, and no later request executes.
--control: --concurrency 1.
"""

import subprocess

from mount_support import Cluster, try_call
from reproducer import BINARY, IS_CONTROL, run_reproducer, wait_until


def main():
    with Cluster(replica_count=1) as cluster:
        command = [
            BINARY,
            "fs",
            "batch",
            "--concurrency",
            "1" if IS_CONTROL else "2",
            "--cluster",
            cluster.cluster_directory,
        ]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=open("/dev/full", "w"), bufsize=0)
        process.stdin.write(b'{"op":"stat","path":"/"}\n')
        has_exited = wait_until(lambda: process.poll() is not None, 5)
        try_call(process.stdin.write, b'{"op":"create","path":"/late"}\n')
        process.stdin.close()
        process.wait()
        has_executed = cluster.run_command("fs stat /late", False).returncode == 0
        print(f"exited within 5 s: {has_exited}; the later request executed: {has_executed}")
        return not has_exited


run_reproducer(main)
