# Bug: LOSS-25
# Seconds: 20
# Cores: 0.5
"""The decision of a committed rename is damaged both in its table and in the log, before the other shard has it.

Expected: after `discard-damage`, only the new name exists. With --control nothing is damaged.
"""

from reproducer import run_reproducer
from split_transaction_support import has_split_rename

run_reproducer(lambda: has_split_rename(1, is_log_kept=False))
