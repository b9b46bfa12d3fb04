# Bug: WRONG-58
# Seconds: 5
# Cores: 0.5
"""`drain-machine` succeeds although only one of three agents can store it. The other two restart, and lack the drain.

Expected: the command fails, or the majority has the drain. With --control every agent can store it.
"""

from reproducer import run_reproducer
from unstored_change_support import run_change_and_restart


def test_drain():
    exit_code, second = run_change_and_restart("cluster drain-machine 127.0.0.3:7400", 3)
    is_lost = exit_code == 0 and "draining" not in second.run_command("cluster machines").stdout
    print("the drained machine is active" if is_lost else "no confirmed drain is lost")
    return is_lost


run_reproducer(test_drain)
