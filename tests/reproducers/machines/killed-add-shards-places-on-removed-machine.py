# Bug: HANG-87
# Race: the command must be killed before it has sent the placement to a second machine
# Seconds: 20
# Cores: 0.5
"""`add-shards` is killed once only the first machine has its placement. The others remove a machine that has a new
member in it, and then reach the first machine again.

Expected: the repetition of `add-shards` opens the shard. With --control no machine is removed.
"""

from interrupted_growth_support import remove_machine_of_killed_command
from machines_support import run_test


def test_growth(testbed):
    remove_machine_of_killed_command(testbed)
    return testbed.run_command("cluster add-shards 1", False).returncode or len(testbed.get_status()["shards"]) != 2


run_test(test_growth)
