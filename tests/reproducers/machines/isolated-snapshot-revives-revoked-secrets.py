# Bug: SECURITY-23
# Seconds: 20
# Cores: 1
"""One machine is rolled back to a snapshot from between `rotate-secrets` and `--finish`.
Its agent starts while it reaches no other, and the revoked token writes again.

Expected: it is rejected once the agent reaches the others. With --control the snapshot is from after `--finish`.
"""

from machines_support import run_test
from snapshot_support import test_rollback

run_test(lambda testbed: test_rollback(testbed, starts_alone=True))
