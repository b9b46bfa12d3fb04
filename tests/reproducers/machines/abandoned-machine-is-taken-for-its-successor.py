# Bug: HANG-98
# Seconds: 25
# Cores: 0.5
"""A forced drain misses the addition of a machine, and the next new machine gets its index. The first then returns.

Its agent takes itself for the second machine, stops its own replicas and cannot be added again.
Expected: `add-machine` accepts it, and the shard serves. With --control no machine is added after the forced drain.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until

DRAINED, LOST, SURVIVOR, ABANDONED, SUCCESSOR = range(5)


def test_return(testbed):
    def change_machines(command, *machines, **options):
        return testbed.run_command(f"cluster {command} {' '.join(map(testbed.get_address, machines))}", **options)

    def does_change_succeed(command, *machines):
        return change_machines(command, *machines, cluster="survivor", check=False).returncode == 0

    testbed.start_cluster(3, "--shards 1 --max-witnesses 0")
    shutil.copytree("cluster", "survivor")
    testbed.kill_agent(SURVIVOR)
    testbed.start_agent(ABANDONED)
    change_machines("add-machine", ABANDONED)
    change_machines("drain-machine", DRAINED)
    for machine in [DRAINED, LOST, ABANDONED]:
        testbed.kill_agent(machine)
    testbed.start_agent(SURVIVOR)
    assert wait_until(lambda: does_change_succeed("force-drain", DRAINED, LOST), 60, 1)
    if not IS_CONTROL:
        testbed.start_agent(SUCCESSOR)
        change_machines("add-machine", SUCCESSOR, cluster="survivor")
    testbed.start_agent(LOST)
    testbed.start_agent(ABANDONED)
    if not wait_until(lambda: does_change_succeed("add-machine", ABANDONED), 15, 1):
        return True
    return testbed.run_command("fs ls /", cluster="survivor", check=False).returncode != 0


run_test(test_return)
