# Bug: WRONG-66
# Seconds: 10
# Cores: 0.5
"""`cluster configure --rebuild-delay` fails because only one agent of three can store the change. While the other two are
down, `cluster up` with that option sees nothing to change and succeeds. The setting is then lost.

Expected: a command that succeeds has stored the setting on a majority. With --control all agents can store it.
"""

from reproducer import run_reproducer
from unstored_change_support import test_repeated_up

run_reproducer(lambda: test_repeated_up(absent_agents=[1, 2]))
