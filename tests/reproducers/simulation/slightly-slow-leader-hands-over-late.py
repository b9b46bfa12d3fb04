# Bug: OTHER-11
# Seconds: 3
# Cores: 1
"""A leader whose messages are delayed by up to 60 ms counts as slow, but takes more than 3 s to hand over.

Expected: a leader that hands over within 20 s does so within 3 s. With --control the delay is up to 200 ms.
"""

from handover_support import has_late_handover
from reproducer import run_reproducer

run_reproducer(lambda: has_late_handover(max_delay_ms=60))
