# Bug: HANG-17
# Race: the kill must come before the agent creates the disk
# Seconds: 85
# Cores: 0.5
"""An agent that is killed after it has stored a new member, and before it has created that member's disk, never creates
it.

The automatic rebuild then never ends, and `flushline_rebuild_blocked` is absent.
With --control the agent is killed just after it has created the disk.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until


def test_rebuild(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0 --rebuild-delay 3")
    testbed.run_command("fs mkdir /saved")
    spare = next(machine for machine in range(4) if not testbed.list_disks(machine))
    topology_path = glob.glob(f"agent{spare}/deployments/*/topology.toml")[0]

    def has_disk():
        return any(path.endswith("s0r3.disk") for path in testbed.list_disks(spare))

    testbed.kill_agent(testbed.find_host("s0r2"))
    assert wait_until(has_disk if IS_CONTROL else lambda: "replica = 3" in open(topology_path).read(), 30, 0.0005)
    testbed.kill_agent(spare)
    print(f"the disks of the selected machine at the kill: {testbed.list_disks(spare)}")
    testbed.start_agent(spare)

    def is_rebuilt():
        roles = [replica["role"] for replica in testbed.get_status()["shards"][0]["replicas"]]
        return sorted(roles) == ["follower", "follower", "leader"]

    is_complete = wait_until(is_rebuilt, 75, 1)
    testbed.run_command("cluster status")
    metrics = testbed.run_command("cluster metrics", is_quiet=True).stdout
    print([line for line in metrics.splitlines() if line.startswith("flushline_rebuild")])
    print(f"the rebuild is complete: {is_complete}")
    return int(not is_complete)


run_test(test_rebuild)
