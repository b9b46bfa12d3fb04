# Bug: LOSS-40
# Seconds: 40
# Cores: 1
"""LOSS-37 by another input. A spare machine is off during a drain and `cluster down`, and resumes when it boots. Its
outdated state then suffices for `remove-machine` from a second directory, although all other machines answer that the
cluster is down. The command says "is removed" for the machine with the only copy of a shard.

Expected: the command is refused. With --control the spare machine does not boot before the command.
"""

import shutil

from machines_support import run_test
from reproducer import IS_CONTROL

SOURCE, TARGET, SPARE = range(3)


def test_removal(testbed):
    testbed.start_cluster(1, "--shards 1 --replicas 1")
    for machine in (TARGET, SPARE):
        testbed.start_agent(machine)
        testbed.run_command(f"cluster add-machine {testbed.get_address(machine)}")
    testbed.run_command("fs mkdir /saved")
    shutil.copytree("cluster", "second")
    testbed.kill_agent(SPARE)
    testbed.run_command(f"cluster drain-machine {testbed.get_address(SOURCE)}")
    testbed.run_command("cluster machines")
    testbed.run_command("cluster down", False)
    if not IS_CONTROL:
        testbed.start_agent(SPARE)
    address = testbed.get_address(TARGET)
    testbed.run_command(f"cluster remove-machine {address} --timeout 3", False, cluster="second")
    if testbed.run_command("cluster up --timeout 10", False).returncode:
        for command in [f"remove-machine {address} --timeout 5", f"add-machine {address}", "up --timeout 5", "machines", "status"]:
            testbed.run_command(f"cluster {command}", False)
    return testbed.run_command("fs stat /saved --timeout 5", False).returncode


run_test(test_removal)
