# Bug: VERDICT-74
# Seconds: 10
# Cores: 1
"""`failover-test` remembers only the first node that writes a file outside the disks, so the power loss of another goes unnoticed.

Trigger: the leader writes the shared file first, the follower then keeps its keys there, and only the follower loses power.
Expected: `inconclusive`. In the control, only the follower writes the file.
"""

import os

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

TEST = f"""
faults = [{{ kind = "power-loss", target = "follower", count = 2, duration_s = 0.1 }}]
schedule.min_healthy_s = 2
client = {{ workload = "while echo key; do sleep 0.05; done", read = "cat state" }}
[nodes]
count = 2
filesystem = "ext4"
size_mib = 64
setup = "echo key >> $FLUSHLINE_TEST_DIRECTORY/state"
start = '''
[ $FLUSHLINE_NODE = 0 ] || sleep 1
while date > heartbeat; do
  sync heartbeat; sleep 0.05
  [ $FLUSHLINE_NODE = 0 -a {IS_CONTROL} = True ] || echo key >> $FLUSHLINE_TEST_DIRECTORY/state
done'''
ready = "true"
is_leader = "[ $FLUSHLINE_NODE = 0 ]"
"""


def shows_bug():
    os.chmod(".", 0o755)
    report = run_test_file("failover-test", "shared", TEST)
    if report["verdict"] == "pass":
        print("false pass with a shared outside file")
        return True
    require("outside its simulated disk" in str(report.get("gaps")), f"the verdict is {report['verdict']}")
    return False


run_reproducer(shows_bug)
