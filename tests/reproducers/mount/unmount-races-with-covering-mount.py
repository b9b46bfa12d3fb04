# Bug: CRASH-5
# Expected failure: the other filesystem is mounted: False
# Seconds: 5
# Cores: 0.5
"""SIGTERM to a mount unmounts another filesystem that covers it after its check of the mountpoint.

--control: that happens before the signal.
"""

from reproducer import run_reproducer
from unmount_support import loses_other_filesystem

run_reproducer(lambda: loses_other_filesystem(is_replaced=False))
