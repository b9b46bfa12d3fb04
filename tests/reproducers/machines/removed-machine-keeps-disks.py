# Bug: OTHER-10
# Seconds: 25
# Cores: 0.5
"""A machine that returns after `remove-machine` never deletes the disk files of its replaced members.

With --control the absent machine is only drained.
"""

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until


def test_return(testbed):
    testbed.start_cluster(4, "--shards 2")
    machine = testbed.find_host("s0r2")
    testbed.kill_agent(machine)
    testbed.run_command(f"cluster {'drain' if IS_CONTROL else 'remove'}-machine {testbed.get_address(machine)}")
    testbed.start_agent(machine)
    wait_until(lambda: not testbed.list_disks(machine), 20)
    print(f"remaining disk files: {testbed.list_disks(machine)}")
    return int(bool(testbed.list_disks(machine)))


run_test(test_return)
