# Bug: LOSS-60
# Race: the first election on the copies must fail, so that they reach a later term than the current disks
# Seconds: 25
# Cores: 1
"""A shard on older copies has detected its rollback. The operator puts one of the three current disks back.

The two copies have the latest term and a quorum. Expected: `cluster status` names them, and `cluster resume` continues
from the current disk. With --control all current disks return.
"""

from reproducer import run_reproducer
from stale_copy_support import has_lost_saved_file


def check_status(cluster):
    status = cluster.format_status()
    assert "s0r1: runs on a copy" in status and "s0r2: runs on a copy" in status, "the status names no copy"


run_reproducer(lambda: has_lost_saved_file("0", check_status))
