# Bug: WRONG-22
# Race: two commands must find the name missing
# Seconds: 5
# Cores: 1
"""`fs touch` of a missing file fails with EEXIST if another client touches it at the same time.

Expected: all four commands succeed, as in any sequential order. With --control they run one after another.
"""

import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        errors = []
        for index in range(30):
            processes = []
            for _ in range(4):
                processes.append(
                    cluster.start_command(f"fs touch /s0/marker{index}", stderr=subprocess.PIPE, text=True)
                )
                if IS_CONTROL:
                    processes[-1].wait()
            errors += [process.stderr.read().strip() for process in processes if process.wait()]
        print(f"{len(errors)} of 120 commands failed", errors[:1])
        return bool(errors)


run_reproducer(detect_bug)
