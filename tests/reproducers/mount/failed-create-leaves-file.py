# Bug: WRONG-29
# Race: the kill must come between the create and the open
# Seconds: 35
# Cores: 2
"""open(O_CREAT | O_EXCL) on a mount fails with EAGAIN, the errno of "did not execute", and has created the file.

Callers create files in separate directories while all replicas of the shard are killed for longer than --timeout.
--control: mknod instead of open.
"""

import itertools
import os
import signal
import time

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

CALLER_COUNT = 32


def create_files(directory, output):
    for index in itertools.count():
        path = f"{directory}/{index}"
        error = (
            try_call(os.mknod, path)
            if IS_CONTROL
            else try_call(lambda: os.close(os.open(path, os.O_CREAT | os.O_EXCL)))
        )
        if error:
            os.write(output, f"{error} {path}\n".encode())
            return


def main():
    with Cluster() as cluster:
        mount, (reader, writer) = cluster.start_mount("--timeout 1"), os.pipe()
        for round_index in range(8):
            directories = [f"{mount}/s0/{round_index}-{index}" for index in range(CALLER_COUNT)]
            for directory in directories:
                os.mkdir(directory)
            pids = [cluster.start_child(lambda: create_files(directory, writer)) for directory in directories]
            time.sleep(0.3)
            mount.process.send_signal(signal.SIGSTOP)
            time.sleep(0.1)
            cluster.inject_fault("kill", 0)
            mount.process.send_signal(signal.SIGCONT)
            for pid in pids:
                cluster.wait_for_child(pid)
            cluster.inject_fault("power-on", 0)
            cluster.run_command("fs stat /")
            failures = [line.split() for line in os.read(reader, 1 << 16).decode().splitlines()]
            refused = [path[len(mount.path) :] for error, path in failures if error == "EAGAIN"]
            created = [path for path in refused if cluster.run_command(f"fs stat {path}", check=False).returncode == 0]
            print(
                f"round {round_index}: {len(refused)} of {len(failures)} failures are EAGAIN; {len(created)} of those files exist"
            )
            if created:
                return 1
        return 0


run_reproducer(main)
