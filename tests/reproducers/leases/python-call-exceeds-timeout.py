# Bug: LOSS-80
# Seconds: 10
# Cores: 0.5
"""A Python call by path gets a new timeout for each step, so it can execute long after `timeout_s`.

With `timeout_s=4`, the call is `setattr("/s1/file", mode=0o600)`. Shard 0, which has the root, is paused for its first
3 s. The flushes of shard 1 stall for its first 6.5 s.
Expected (bindings.md, Python: "ends after `timeout_s` at the latest"): the call ends within 4 s.
With --control the call names the inode by id.
"""

import threading
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S = 4


def detect_bug():
    with Cluster(2) as cluster:
        cluster.run_command("fs create /s1/file")
        client = flushline.Client(cluster.cluster_directory, timeout_s=TIMEOUT_S, uses_leases=False)
        inode = client.stat("/s1/file").id if IS_CONTROL else "/s1/file"
        cluster.inject_fault("stall-flush", 1)
        cluster.inject_fault("pause", 0)

        def end_faults():
            for time_s, action, shard in (3, "resume", 0), (6.5, "resume-flush", 1):
                time.sleep(max(0, start_time + time_s - time.monotonic()))
                cluster.inject_fault(action, shard)

        start_time, thread = time.monotonic(), threading.Thread(target=end_faults)
        thread.start()
        try:
            result = client.setattr(inode, mode=0o600)
        except OSError as error:
            result = error
        elapsed_s = time.monotonic() - start_time
        thread.join()
        print(f"timeout_s={TIMEOUT_S}: setattr returned after {elapsed_s:.1f} s: {result!r}")
        return elapsed_s > TIMEOUT_S + 1.5


run_reproducer(detect_bug)
