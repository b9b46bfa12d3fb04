# Bug: OTHER-4
# Seconds: 15
# Cores: 0.5
"""A call by path gets a new timeout for each step, so it can execute long after its own timeout has passed.

Three shards on the path of `fs create --timeout 4` are paused, and resume after 3, 6 and 9 s.
Expected (client.md, Errors): the call ends within 4 s of its submission. With --control all three resume after 3 s.
"""

import threading
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

TIMEOUT_S = 4


def detect_bug():
    with Cluster(3) as cluster:
        cluster.run_command("fs mkdir /s1/run --shard 2")
        for shard in range(3):
            cluster.inject_fault("pause", shard)
        timers = [
            threading.Timer(3 if IS_CONTROL else 3 * (shard + 1), cluster.inject_fault, ("resume", shard))
            for shard in range(3)
        ]
        start = time.monotonic()
        for timer in timers:
            timer.start()
        result = cluster.run_command(f"fs create /s1/run/file --timeout {TIMEOUT_S}", check=False)
        elapsed_s = time.monotonic() - start
        for timer in timers:
            timer.join()
        print(f"--timeout {TIMEOUT_S}: exit code {result.returncode} after {elapsed_s:.1f} s {result.stderr.strip()}")
        return elapsed_s > TIMEOUT_S + 1.5


run_reproducer(detect_bug)
