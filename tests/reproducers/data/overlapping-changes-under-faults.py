# Bug: WRONG-85
# Seconds: 50
# Cores: 3
"""Three mounts change shared files at once, through stalls, kills, refusals, an eviction and power losses.

support/contents_differential.py describes the checks. `FLUSHLINE_SEED` and `FLUSHLINE_ROUND_COUNT` select another run.

Expected: the results are those of one local file. With --control each round has one mount, one call and no fault.
"""

import os

from contents_differential import DifferentialTest, find_mismatch
from data_helpers import VolatileFilesystem
from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SEED, ROUND_COUNT = int(os.environ.get("FLUSHLINE_SEED", "1")), int(os.environ.get("FLUSHLINE_ROUND_COUNT", "60"))


def run_test():
    filesystem = VolatileFilesystem()
    with Cluster(replica_count=1) as cluster:
        test = DifferentialTest(cluster, [filesystem.path] * (1 if IS_CONTROL else 3), SEED, has_atomic_appends=True)
        test.run_rounds(ROUND_COUNT, has_faults=not IS_CONTROL)
        if not IS_CONTROL:
            test.lose_data_power(filesystem)
            test.run_rounds(ROUND_COUNT, has_faults=False)
            test.evict_lock_holder()
        test.check_leaks(filesystem.path)


run_reproducer(lambda: find_mismatch(run_test))
