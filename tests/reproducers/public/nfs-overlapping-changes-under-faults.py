# Bug: LOSS-69
# Guest: it needs the NFS server and client of the kernel
# Seconds: 120
# Cores: 2
"""Three mounts with separate NFS clients change shared files at once, through stalls, kills, refusals, an eviction and power losses.

support/contents_differential.py describes the checks. `FLUSHLINE_SEED` and `FLUSHLINE_ROUND_COUNT` select another run.

Expected: the results are those of one local file. With --control each round has one mount, one call and no fault.
"""

import os

from contents_differential import DifferentialTest, find_mismatch
from mount_support import Cluster
from public_helpers import mount_nfs_client, start_nfs_server
from reproducer import IS_CONTROL, run_reproducer

SEED, ROUND_COUNT = int(os.environ.get("FLUSHLINE_SEED", "1")), int(os.environ.get("FLUSHLINE_ROUND_COUNT", "30"))


def run_test():
    export = start_nfs_server()
    nfs_mounts = [mount_nfs_client(index) for index in range(1 if IS_CONTROL else 3)]
    with Cluster(replica_count=1) as cluster:
        test = DifferentialTest(cluster, nfs_mounts, SEED, has_atomic_appends=False)
        test.run_rounds(ROUND_COUNT, has_faults=not IS_CONTROL)
        if not IS_CONTROL:
            test.evict_lock_holder()
        test.check_leaks(export)


run_reproducer(lambda: find_mismatch(run_test))
