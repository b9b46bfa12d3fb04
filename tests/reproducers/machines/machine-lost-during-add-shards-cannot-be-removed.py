# Bug: HANG-19
# Race: the kill must come before the new shard's first election
# Seconds: 55
# Cores: 0.5
"""If a host of a new shard is lost right after the placement is committed, `remove-machine` and `add-shards` wait for
each other.

The new shard never elects a leader without that host, so the host's replica cannot move.
With --control the machine is lost before `add-shards`.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until


def test_growth(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0")
    lost = next(machine for machine in range(4) if not testbed.list_disks(machine))
    topology_path = glob.glob("agent0/deployments/*/topology.toml")[0]
    if IS_CONTROL:
        testbed.kill_agent(lost)
    command = testbed.start_command("cluster add-shards 1 --timeout 5")
    if not IS_CONTROL:
        require(
            wait_until(lambda: "open_shard_count" in open(topology_path).read(), 20, 0),
            "the map never had an unopened shard",
        )
        testbed.kill_agent(lost)
    print(command.communicate()[0], end="")
    require(command.returncode, "add-shards ended before the kill")
    for _ in range(2):
        testbed.run_command(f"cluster remove-machine {testbed.get_address(lost)} --timeout 20", check=False)
        if testbed.run_command("cluster add-shards 1 --timeout 10", check=False).returncode == 0:
            return 0
        testbed.run_command("cluster up --timeout 5", check=False)
    testbed.run_command("cluster status")
    testbed.run_command("cluster resume --accept-data-loss --timeout 10", check=False)
    return 1


run_test(test_growth)
