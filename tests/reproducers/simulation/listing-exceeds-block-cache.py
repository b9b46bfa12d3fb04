# Bug: HANG-97
# Seconds: 5
# Cores: 1
"""A readdir whose page needs more blocks than the cache of 8 KiB holds reads them again until it times out.

Expected: no violation. With --control the cache has 1 MiB.
"""

from reproducer import IS_CONTROL, run_reproducer
from simulation_support import run_seed

OPTIONS = ["--set", "store.cache_bytes=1048576"] if IS_CONTROL else []

run_reproducer(lambda: bool(run_seed(9610443, "", *OPTIONS)["violations"]))
