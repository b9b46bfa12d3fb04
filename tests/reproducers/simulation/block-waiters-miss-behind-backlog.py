# Bug: HANG-89
# Seconds: 20
# Cores: 1
"""After a burst, requests wait behind a backlog of woken tasks until the cache has dropped their blocks again.

Expected: the seed passes. --control runs another seed.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed


def shows_bug():
    report = run_seed(0 if IS_CONTROL else 9412353)
    print(f"{report['operations']['timed_out']} operations timed out")
    return report["verdict"] != "pass"


run_reproducer(shows_bug)
