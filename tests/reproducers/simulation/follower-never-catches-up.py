# Bug: HANG-28
# Expected failure: violation recovery-timeout
# Race: the cause is unknown, and only one seed shows it
# Seconds: 25
# Cores: 1
"""After a power loss of the cluster, one follower makes no progress for 20 s while its shard serves a random load.

Expected: no violation. With --control the seed has the embedded campaign's hardware and load.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

run_reproducer(lambda: run_seed(600010, "", *([] if IS_CONTROL else ["--randomize"]))["violations"])
