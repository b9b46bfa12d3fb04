# Bug: LOSS-94
# Expected failure: a confirmed setting is lost: True
# Seconds: 20
# Cores: 1
"""A machine's files get their earlier contents in place, as by the rollback of its filesystem, and so keep their identities.

Expected: no change that has succeeded is lost, or the second command is refused.
"""

from register_rollback import lose_setting_by_rollback
from reproducer import run_reproducer

run_reproducer(lambda: lose_setting_by_rollback("cp -r --sparse=always snapshot/. cluster-agent1"))
