# Bug: OTHER-3
# Race: a process must be stopped while its I/O thread is busy
# Seconds: 165
# Cores: 1
"""A busy client without handles has an unusable session after SIGSTOP and SIGCONT, as when a scheduler suspends a job.

Sixteen `fs batch --concurrency 256` processes create files with sync durability. Each is stopped for 145 s at an
instant at which its I/O thread is not waiting. No server has a fault.
Expected (limits.md, Sessions; protocol.md, Releasing sessions): the requests that are submitted after the pause
succeed.
With --control the pause lasts 5 s.
"""

import collections
import glob
import json
import os
import signal
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

BATCH_COUNT, REQUEST_COUNT = 16, 40_000


def is_io_thread_in_user_code(process):
    return any(
        open(f"{task}/comm").read().startswith("flushline-clien") and open(f"{task}/syscall").read().startswith("-1")
        for task in glob.glob(f"/proc/{process.pid}/task/*")
    )


def stop_busy_process(process):
    for _ in range(150):
        process.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.003)
        if is_io_thread_in_user_code(process):
            return True
    return False


def detect_bug():
    with Cluster(1, disk="file") as cluster:

        def get_path(name):
            return os.path.join(cluster.directory, name)

        batches, busy_count = [], 0
        for client in range(BATCH_COUNT):
            with open(get_path(f"requests{client}"), "w") as requests:
                requests.writelines(
                    f'{{"op":"create","path":"/c{client}-{index}"}}\n' for index in range(REQUEST_COUNT)
                )
            batches.append(
                cluster.start_command(
                    "fs batch --concurrency 256",
                    stdin=open(get_path(f"requests{client}")),
                    stdout=open(get_path(f"replies{client}"), "w"),
                    stderr=subprocess.DEVNULL,
                )
            )
            require(wait_until(lambda: os.path.getsize(get_path(f"replies{client}")) > 0, 10, 0.002), "no replies")
            busy_count += stop_busy_process(batches[-1])
        require(busy_count >= BATCH_COUNT // 2, f"only {busy_count} processes were stopped while busy")
        time.sleep(5 if IS_CONTROL else 145)
        for process in batches:
            process.send_signal(signal.SIGCONT)
        failure_count = 0
        for client, process in enumerate(batches):
            process.wait(60)
            replies = [json.loads(line) for line in open(get_path(f"replies{client}"))]
            if not replies[-1]["ok"]:
                print(f"batch {client}:", dict(collections.Counter(reply.get("error", "ok") for reply in replies)))
                failure_count += 1
        print(f"{failure_count} of {BATCH_COUNT} sessions became unusable")
        return failure_count > 0


run_reproducer(detect_bug)
