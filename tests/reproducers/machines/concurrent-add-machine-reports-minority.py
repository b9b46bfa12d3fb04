# Bug: OTHER-42
# Race: a command must get the lock after several others, and after more than 10 s
# Seconds: 45
# Cores: 1
"""One of five machines is paused, and several `add-machine` commands run at once. A command that has waited over 10 s
for the lock learns of the added machines with it, counts them as silent without asking them, and fails with "only 4
of 8 active server machines answer". The error advises giving up machines.

Expected: all commands succeed. With --control no machine is paused.
"""

import os
import signal

from machines_support import run_test
from reproducer import IS_CONTROL

MACHINE_COUNT, NEW_COUNT = 5, 8


def test_additions(testbed):
    testbed.start_cluster(MACHINE_COUNT, "--shards 1")
    new_machines = range(MACHINE_COUNT, MACHINE_COUNT + NEW_COUNT)
    for machine in new_machines:
        testbed.start_agent(machine)
    if not IS_CONTROL:
        os.kill(testbed.agents[MACHINE_COUNT - 1].pid, signal.SIGSTOP)
    commands = [testbed.start_command(f"cluster add-machine {testbed.get_address(machine)}") for machine in new_machines]
    for command in commands:
        print(command.communicate()[0], end="")
    return any(command.returncode for command in commands)


run_test(test_additions)
