# Bug: LOSS-60
# Race: the first election on the copies must fail, so that they reach a later term than the current disks
# Seconds: 25
# Cores: 1
"""A shard on older copies has detected its rollback. The operator puts two of the three current disks back.

The remaining copy has the latest term, so it leads, and the current disks do not follow it. `cluster status` advises
`cluster resume`, which selects the copy. Expected: the saved file exists, because only one disk is old (S26).
With --control the third current disk returns too.
"""

from reproducer import run_reproducer
from stale_copy_support import has_lost_saved_file

run_reproducer(lambda: has_lost_saved_file("[01]", lambda _: None))
