# Bug: OTHER-13
# Expected failure: ^verdict: inconclusive
# Race: about 4 of 100 seeds are inconclusive
# Seconds: 5
# Cores: 1
"""`sim --randomize` generates campaigns whose requirements a correct service does not meet.

Expected: the verdict is `pass`. With --control the seed has the embedded campaign's hardware and load.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

run_reproducer(lambda: run_seed(600018, "", *([] if IS_CONTROL else ["--randomize"]))["verdict"] == "inconclusive")
