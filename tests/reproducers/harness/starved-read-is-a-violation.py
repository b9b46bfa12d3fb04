# Bug: VERDICT-74
# Seconds: 20
# Cores: 1
"""`failover-test` still blames a correct service on a starved machine, because the timeout of one attempt is wall time.

The recovery timeout stops while a thread waits for a core, but `timeout -s KILL` does not. So each attempt is killed.
Trigger: `client.read` needs half of its attempt timeout in CPU time, and three other processes share its core after the fault.
Expected: `pass` or `inconclusive`. The control has no other processes.
"""

import os
import subprocess
import threading

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

TEST = """
faults = [{ kind = "power-loss", target = "cluster", count = 1, duration_s = 0.1 }]
schedule.recovery_timeout_s = 4.5
[nodes]
count = 1
filesystem = "ext4"
size_mib = 64
start = "test -e heartbeat && mkdir $FLUSHLINE_TEST_DIRECTORY/rebooted; while date > heartbeat; do sync heartbeat .; sleep 0.2; done"
ready = "true"
[client]
workload = "while echo key; do sleep 0.2; done"
read = '''python3 -Sc "import time
while time.process_time() < 0.6: pass
print('key')"'''
"""


def start_competitors():
    wait_until(lambda: os.path.exists("rebooted"), 60)
    for _ in range(0 if IS_CONTROL else 3):
        subprocess.Popen(["sh", "-c", "while :; do :; done"])


def shows_bug():
    os.chmod(".", 0o755)
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    threading.Thread(target=start_competitors, daemon=True).start()
    verdict = run_test_file("failover-test", "starved", TEST)["verdict"]
    require(verdict != "invalid", "the machine was starved before the first fault")
    if verdict == "violation":
        print("false violation on a starved machine")
    return verdict == "violation"


run_reproducer(shows_bug)
