# Bug: HANG-87
# Race: the command must be suspended between its two phases
# Seconds: 20
# Cores: 0.5
"""HANG-77 by another input. `remove-machine` overtakes the suspended `add-shards` on a majority without the first
machine, which it cannot reach. That machine then accepts a member on the removed one.

Expected: it adds nothing, and its repetition succeeds. With --control `remove-machine` reaches the first machine.
"""

from interrupted_growth_support import remove_without_first_machine, test_suspended_command
from machines_support import run_test
from reproducer import IS_CONTROL


def test_growth(testbed):
    def remove_machine(address):
        if IS_CONTROL:
            testbed.run_command(f"cluster remove-machine {address}")
        else:
            remove_without_first_machine(testbed, address)

    return test_suspended_command(testbed, remove_machine)


run_test(test_growth)
