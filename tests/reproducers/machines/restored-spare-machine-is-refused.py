# Bug: OTHER-41
# Seconds: 25
# Cores: 1
"""After the agents' whole directories are restored from a copy, a machine that never had a disk counts as one whose
volume is absent: its empty `disks/` has a new inode. `cluster up` leaves it out and `add-shards` fails.

Expected: the restored cluster uses all its machines. With --control the directories are not replaced by their copies.
"""

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

MACHINE_COUNT = 4


def test_restore(testbed):
    testbed.start_cluster(MACHINE_COUNT, "--shards 1")
    testbed.run_command("cluster down")
    for machine in range(MACHINE_COUNT):
        testbed.kill_agent(machine)
        if not IS_CONTROL:
            run_shell(f"cp -a agent{machine} copy; rm -r agent{machine}; mv copy agent{machine}")
        testbed.start_agent(machine)
    output = testbed.run_command("cluster up").stdout
    return testbed.run_command("cluster add-shards 1 --timeout 10", False).returncode or "warning" in output


run_test(test_restore)
