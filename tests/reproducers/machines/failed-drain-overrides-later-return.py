# Bug: WRONG-73
# Seconds: 10
# Cores: 0.5
"""`drain-machine` fails, because only agent 0 stores it. The agents restart without agent 0, and `add-machine` of that
machine succeeds on the other two. Both changes had the same version, so the drain prevailed when agent 0 returned.

Expected: the successful, later command prevails. With --control there is no drain.
"""

from operator_support import Cluster
from reproducer import run_reproducer
from unstored_change_support import fail_change_and_restart


def test_drain():
    second = fail_change_and_restart("cluster drain-machine 127.0.0.3:7400")
    second.run_command("cluster add-machine 127.0.0.3:7400")
    Cluster().start_agent(0)
    second.run_command("cluster configure")
    is_draining = "draining" in second.run_command("cluster machines").stdout
    print(f"the machine is {'draining' if is_draining else 'active'}")
    return is_draining


run_reproducer(test_drain)
