# Bug: HANG-111
# Race: the exception must arrive between the increment and the decrement of the handle's call count, but outside the call
# Seconds: 20
# Cores: 1
"""After a `KeyboardInterrupt`, the `with` statement of a Python client can wait forever in `close()`.

Each process calls `stat` in a loop inside `with flushline.Client(...)`, and gets one `SIGINT`.
Expected (bindings.md, Python): the process exits, because no call is pending and each ends within `timeout_s`.
With --control a handler of `SIGINT` sets a flag that ends the loop.
"""

import contextlib
import multiprocessing
import os
import signal
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

PROCESS_COUNT = 400


def run_job(cluster_directory, start_sender):
    signal_numbers = []
    signal.signal(signal.SIGINT, (lambda number, _: signal_numbers.append(number)) if IS_CONTROL else signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), flushline.Client(cluster_directory, timeout_s=3) as client:
        for _ in range(20):
            client.stat("/s0/file")
        start_sender.send(None)
        while not signal_numbers:
            client.stat("/s0/file")


def detect_bug():
    with Cluster() as cluster:
        cluster.run_command("fs create /s0/file")
        time.sleep(2.2)
        context, processes = multiprocessing.get_context("fork"), []
        start_receiver, start_sender = context.Pipe(duplex=False)
        for _ in range(PROCESS_COUNT):
            processes.append(context.Process(target=run_job, args=(cluster.cluster_directory, start_sender)))
            processes[-1].start()
            assert start_receiver.poll(20)
            start_receiver.recv()
            time.sleep(0.003)
            os.kill(processes[-1].pid, signal.SIGINT)
        wait_until(lambda: not any(process.is_alive() for process in processes), 10)
        hung_count = sum(process.is_alive() for process in processes)
        print(f"{hung_count} of {PROCESS_COUNT} processes hang 10 s after SIGINT")
        return hung_count > 0


run_reproducer(detect_bug)
