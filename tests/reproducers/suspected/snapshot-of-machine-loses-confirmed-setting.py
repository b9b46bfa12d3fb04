# Bug: LOSS-94
# Seconds: 20
# Cores: 1
"""A machine returns with a copy of its directory that lacks a confirmed setting.

Expected: no change that has succeeded is lost, or the second command is refused.
"""

from register_rollback import lose_setting_by_rollback
from reproducer import run_reproducer

run_reproducer(lambda: lose_setting_by_rollback("rm -r cluster-agent1; mv snapshot cluster-agent1"))
