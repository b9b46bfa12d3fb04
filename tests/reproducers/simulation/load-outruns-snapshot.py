# Bug: HANG-90
# Expected failure: shard 0 did not recover, and made no progress
# Race: the seed must have tiny snapshot chunks and a growing tree
# Seconds: 200
# Cores: 1
"""A follower does not catch up for 300 s, while its shard accepts writes faster than snapshots travel.

Expected: the shard recovers. --control runs another seed.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

run_reproducer(lambda: run_seed(0 if IS_CONTROL else 9508137)["violations"])
