# Bug: VERDICT-23
# Race: the kill must come between the end of the history and the report
# Seconds: 20
# Cores: 2
"""A run that misses a requirement is inconclusive, also for `flushline check`.

The run requires 1,000 failovers and has 20. It is killed after its history is finished and before it writes
report.json.
With --control it is not killed.
"""

import contextlib
import os
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until


def is_history_finished():
    with contextlib.suppress(FileNotFoundError), open("run/history/harness.stream", "rb") as file:
        return file.read(48)[40:] == b"\xff" * 8


def run_scenario():
    cluster = Cluster()
    run = cluster.start_command("run --set require.failovers=1000 --output run")
    if IS_CONTROL:
        print(run.communicate(timeout=120)[0][-300:])
    else:
        require(wait_until(is_history_finished, 120, 0.002), "the history was not finished")
        run.kill()
        time.sleep(3)
        require(not os.path.exists("run/report.json"), "the kill came after the report")
    return cluster.run_command("check run", False).returncode == 0


run_reproducer(run_scenario)
