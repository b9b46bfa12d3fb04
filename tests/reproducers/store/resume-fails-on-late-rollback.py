# Bug: OTHER-56
# Race: the command must query the shard before its leader accepts the rollback by itself
# Seconds: 15
# Cores: 0.5
"""`cluster resume --accept-data-loss` fails if a peer reports the accepted loss only after the resumed shard has served.

Shard 0 resumes from older copies, and the answers of shard 1 are dropped. A full pipe holds the command before its
last step, until shard 0 has found its rollback. Expected: exit code 0. With --control no answer is dropped.
"""

import fcntl
import os
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, wait_until
from store_support import start_cluster

PIPE_BYTES = 4096


def main():
    with start_cluster("--shards 2 --capacity-gib 1 --disk simulated") as cluster:

        def has_replica_with(key):
            return any(replica.get(key) for replica in cluster.get_status()["replicas"])

        cluster.inject_fault("save-disk", "all")
        cluster.run_command("fs mkdir --shard 1 " + " ".join(f"/lost{index}" for index in range(20)))
        cluster.inject_fault("power-off", "all")
        for index in (0, 1):
            cluster.inject_fault("power-on --disk old", index)
        if not IS_CONTROL:
            cluster.inject_fault("drop known-lsn --message-count 1000000", "all", 1)
        read_end, write_end = os.pipe()
        fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, PIPE_BYTES)
        arguments = [BINARY, "cluster", "resume", "--accept-data-loss", "--cluster", cluster.directory]
        command = subprocess.Popen(arguments, stdout=write_end)
        with open(read_end) as output:
            print(output.readline(), end="")
            if not IS_CONTROL:
                os.set_blocking(filler := os.open(f"/proc/self/fd/{write_end}", os.O_WRONLY), False)
                try:
                    os.write(filler, b" " * PIPE_BYTES)
                except BlockingIOError:
                    require(False, "the command has printed its next line")
                os.close(filler)
                require(wait_until(lambda: has_replica_with("is_serving"), 30), "shard 0 does not serve")
                wait_until(lambda: "pipe_write" in open(f"/proc/{command.pid}/wchan").read(), 10)
                cluster.inject_fault("restore-network", "all", 1)
                require(wait_until(lambda: has_replica_with("rollback"), 10, 0), "no rollback was seen")
            os.close(write_end)
            print(output.read().strip())
        return command.wait() != 0


run_reproducer(main)
