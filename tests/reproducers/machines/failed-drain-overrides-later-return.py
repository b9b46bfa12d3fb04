# Bug: WRONG-73
# Expected failure: the machine is draining
# Seconds: 5
# Cores: 0.5
"""`drain-machine` fails, because only agent 0 can store it. The agents restart without agent 0, and `add-machine` of that
machine succeeds on the other two. Both changes have the same version, so the drain prevails when agent 0 returns.

Expected: the successful, later command prevails. With --control all agents can store the drain.
"""

from operator_support import Cluster
from reproducer import run_reproducer
from unstored_change_support import run_change_and_restart


def test_drain():
    _, second = run_change_and_restart("cluster drain-machine 127.0.0.3:7400", 3)
    second.run_command("cluster add-machine 127.0.0.3:7400")
    Cluster().start_agent(0)
    is_draining = "draining" in second.run_command("cluster machines").stdout
    print(f"the machine is {'draining' if is_draining else 'active'}")
    return is_draining


run_reproducer(test_drain)
