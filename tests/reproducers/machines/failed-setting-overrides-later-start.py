# Bug: WRONG-73
# Seconds: 10
# Cores: 0.5
"""`configure --rebuild-delay 86400` fails, because only agent 0 stores it. The agents restart without agent 0, and
`cluster up --rebuild-delay 300` finds that value unchanged. Only agent 0 has a replica, so the start then times out.

Expected: the failed change does not prevail when agent 0 returns. With --control there is no first command.
"""

from operator_support import Cluster
from reproducer import run_reproducer
from unstored_change_support import fail_change_and_restart


def test_setting():
    second = fail_change_and_restart("cluster configure --rebuild-delay 86400")
    second.run_command("cluster up --rebuild-delay 300 --timeout 1", False)
    Cluster().start_agent(0)
    return "86400" in second.run_command("cluster configure").stdout


run_reproducer(test_setting)
