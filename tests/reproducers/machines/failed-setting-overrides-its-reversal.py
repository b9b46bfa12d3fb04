# Bug: WRONG-75
# Seconds: 10
# Cores: 0.5
"""`configure --rebuild-delay 86400` fails, because only agent 0 stores it. The agents restart without agent 0, and a
command with `--rebuild-delay 300`, the previous value, succeeds on the other two. It changed no version, so the failed
change prevailed when agent 0 returned.

Expected: the successful, later command prevails. With --control there is no first command.
"""

from operator_support import Cluster
from reproducer import run_reproducer
from unstored_change_support import fail_change_and_restart


def test_setting():
    second = fail_change_and_restart("cluster configure --rebuild-delay 86400")
    second.run_command("cluster configure --rebuild-delay 300")
    Cluster().start_agent(0)
    return "86400" in second.run_command("cluster configure").stdout


run_reproducer(test_setting)
