# Bug: HANG-111
# Seconds: 15
# Cores: 1
"""A child of `fork` hangs when it closes the inherited Python client, if a thread of the parent was in a call.

One thread of the parent updates a heartbeat. Each worker of `multiprocessing` closes the inherited client, ignores the error,
and connects again.
Expected (flushline.h; bindings.md, Limits of C and Python): a call on an inherited object fails with `ECHILD`, or
does nothing, and the worker goes on. With --control the parent has no second thread.
"""

import contextlib
import multiprocessing
import threading
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

CHILD_COUNT = 5


def update_heartbeat(client):
    while True:
        client.setattr("/s0", mtime_ns=time.time_ns())


def run_worker(inherited_client, cluster_directory):
    with contextlib.suppress(OSError):
        inherited_client.close()
    with flushline.Client(cluster_directory, timeout_s=3) as client:
        client.stat("/s0")


def detect_bug():
    with Cluster() as cluster:
        client = flushline.Client(cluster.cluster_directory, timeout_s=3)
        if not IS_CONTROL:
            threading.Thread(target=update_heartbeat, args=(client,), daemon=True).start()
        context, children = multiprocessing.get_context("fork"), []
        for _ in range(CHILD_COUNT):
            time.sleep(0.1)
            children.append(context.Process(target=run_worker, args=(client, cluster.cluster_directory)))
            children[-1].start()
        wait_until(lambda: not any(child.is_alive() for child in children), 12)
        hung_count = sum(child.is_alive() for child in children)
        print(f"{hung_count} of {CHILD_COUNT} children hang for 12 s; exit codes {[child.exitcode for child in children]}")
        return hung_count > 0


run_reproducer(detect_bug)
