# Bug: LOSS-25
# Seconds: 40
# Cores: 0.5
"""The table with the prepare, or the decision, of a committed rename is damaged, but the log still has that record.

Expected: after `discard-damage`, only the new name exists. With --control nothing is damaged.
"""

from reproducer import run_reproducer
from split_transaction_support import has_split_rename

run_reproducer(lambda: any(has_split_rename(shard, is_log_kept=True) for shard in (0, 1)))
