# Bug: WRONG-19
# Race: the commands must overlap
# Seconds: 10
# Cores: 1
"""Concurrent `cluster add-machine` commands from two operators' directories give two agents the same machine index.

Both report success, but the cluster keeps only one. With --control the second starts after the first has ended.
"""

import shutil
import time

from machines_support import run_test
from reproducer import IS_CONTROL


def test_race(testbed):
    testbed.start_cluster(3, "--shards 2")
    shutil.copytree("cluster", "second-operator")
    for first in (3, 5, 7):
        machines, commands = (first, first + 1), []
        for machine in machines:
            testbed.start_agent(machine)
        for machine, directory in zip(machines, ("cluster", "second-operator")):
            commands.append(testbed.start_command(f"cluster add-machine {testbed.get_address(machine)}", directory))
            if IS_CONTROL:
                commands[-1].wait()
        print([(command.communicate()[0].strip(), command.returncode) for command in commands])
        time.sleep(3)
        listing = testbed.run_command("cluster machines").stdout
        if any(
            command.returncode == 0 and testbed.get_address(machine) not in listing
            for machine, command in zip(machines, commands)
        ):
            print("a machine whose addition succeeded is not listed")
            return 1
    return 0


run_test(test_race)
