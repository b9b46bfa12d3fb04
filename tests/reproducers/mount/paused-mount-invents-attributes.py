# Bug: WRONG-7
# Race: a call must be in flight when the pause begins
# Seconds: 110
# Cores: 1
"""After a pause of the mount itself, fstat of a directory gives invented attributes although every shard is healthy.

16 threads call fstat on an unchanging striped directory with one subdirectory. The mount is stopped for 3.3 s, up to
30 times.
Expected: link count 3 and size 1. With the bug: link count 1 and size 0, which docs/spec/client.md allows only while a
shard is stopped.
--control: each pause lasts 0.5 s.
"""

import collections
import os
import signal
import threading
import time

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

THREAD_COUNT, PAUSE_COUNT, EXPECTED = 16, 30, (3, 1)


def main():
    with Cluster(shard_count=3) as cluster:
        mount, results, is_finished = cluster.start_mount(), collections.Counter(), threading.Event()
        cluster.run_command("fs mkdir --stripes 3 /striped")
        os.mkdir(f"{mount}/striped/child")
        descriptor = os.open(f"{mount}/striped", os.O_RDONLY)

        def poll_attributes():
            while not is_finished.is_set():
                attributes = os.fstat(descriptor)
                results[attributes.st_nlink, attributes.st_size] += 1

        threads = [threading.Thread(target=poll_attributes, daemon=True) for _ in range(THREAD_COUNT)]
        for thread in threads:
            thread.start()
        for _ in range(PAUSE_COUNT):
            time.sleep(0.3)
            if len(results) > 1:
                break
            mount.process.send_signal(signal.SIGSTOP)
            time.sleep(0.5 if IS_CONTROL else 3.3)
            mount.process.send_signal(signal.SIGCONT)
        assert all(thread.is_alive() for thread in threads), "an fstat failed"
        is_finished.set()
        for thread in threads:
            thread.join()
        print(f"counts of (link count, size): {dict(results)}")
        return int(set(results) != {EXPECTED})


run_reproducer(main)
