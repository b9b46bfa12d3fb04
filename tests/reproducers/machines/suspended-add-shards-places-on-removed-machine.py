# Bug: HANG-77
# Race: the command must be suspended between its two phases
# Seconds: 20
# Cores: 0.5
"""`add-shards` is suspended while it has the promises of a majority. `remove-machine` overtakes it, and `add-shards` then
proposes a member on the removed machine.

Expected: it adds nothing, and its repetition succeeds. With --control no machine is removed.
"""

from interrupted_growth_support import test_suspended_command
from machines_support import run_test
from reproducer import IS_CONTROL


def test_growth(testbed):
    def remove_machine(address):
        if not IS_CONTROL:
            testbed.run_command(f"cluster remove-machine {address}")

    return test_suspended_command(testbed, remove_machine)


run_test(test_growth)
