# Bug: HANG-60
# Seconds: 45
# Cores: 1
"""A draining machine does not count toward the majority, and a drain is refused if too few active domains would remain.
The target of a drain is lost, and one more machine. The shard still serves. `add-machine`, also to
end the drain, now advises `remove-machine`, and `remove-machine` advises `add-machine`.

Expected: the operator can end the drain, give up a lost machine and add a new one. With --control the lost machines return first.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL

REPLICA_COUNT = 3
DRAINED, TARGET, NEW = 0, REPLICA_COUNT, REPLICA_COUNT + 1


def test_drain(testbed):
    testbed.start_cluster(REPLICA_COUNT, f"--shards 1 --replicas {REPLICA_COUNT} --max-witnesses 0")
    testbed.start_agent(TARGET)
    testbed.start_agent(NEW)
    testbed.run_command(f"cluster add-machine {testbed.get_address(TARGET)}")
    # The target has no space, so that the drain is still under way when the target is lost.
    (deployment_path,) = glob.glob(f"agent{TARGET}/deployments/*")
    testbed.mount_tmpfs(f"{deployment_path}/disks", "1m")
    testbed.run_command(f"cluster drain-machine {testbed.get_address(DRAINED)} --timeout 2", False)
    lost_machines = [TARGET, TARGET - 1]
    for machine in lost_machines:
        testbed.kill_agent(machine)
        if IS_CONTROL:
            testbed.start_agent(machine)
    testbed.run_command("fs mkdir /still-serving")
    testbed.run_command("cluster machines")
    if not IS_CONTROL:
        assert "force-drain" in testbed.run_command(f"cluster add-machine {testbed.get_address(DRAINED)}", False).stdout
        testbed.run_command("cluster force-drain " + " ".join(map(testbed.get_address, lost_machines)))
    if testbed.run_command(f"cluster add-machine {testbed.get_address(DRAINED)}", False).returncode:
        return True
    testbed.run_command(f"cluster remove-machine {testbed.get_address(TARGET)}")
    return testbed.run_command(f"cluster add-machine {testbed.get_address(NEW)}", False).returncode


run_test(test_drain)
