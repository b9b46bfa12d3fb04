# Bug: OTHER-70
# Expected failure: 1 shards remain stopped; shard 0: timed out
# Race: the learner must be cut off between its snapshot and its promotion
# Seconds: 25
# Cores: 0.5
"""After a power loss during a drain, only the learner and the member that it replaces return. `cluster resume` times out.

Expected: it resumes the shard, or refuses at once. With --control one other voter returns too.
"""

import glob
import pathlib
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def has_received_snapshot():
    paths = glob.glob("agent*/deployments/*/logs/server-s0r3.log")
    return any("receiving a snapshot" in pathlib.Path(path).read_text() for path in paths)


def test_resumption(testbed):
    testbed.start_cluster(4, "--shards 1 --max-witnesses 0")
    hosts = [testbed.find_host(f"s0r{index}") for index in range(3)]
    (target,) = set(range(4)) - set(hosts)
    testbed.kill_agent(hosts[2])
    testbed.run_batch([{"op": "create", "path": f"/f{index}"} for index in range(100)])
    command = testbed.start_command(f"cluster drain-machine {testbed.get_address(hosts[2])}")
    require(wait_until(has_received_snapshot, 30, 0), "the learner got no snapshot")
    run_shell(f"ip link set port{target} nomaster")
    time.sleep(0.5)
    command.kill()
    for machine in *hosts[:2], target:
        testbed.kill_agent(machine)
    run_shell(f"ip link set port{target} master bridge0")
    for machine in *hosts[2 - IS_CONTROL :], target:
        testbed.start_agent(machine)
    testbed.run_command("cluster up --timeout 3", False)
    result = testbed.run_command("cluster resume --accept-data-loss --timeout 10", False)
    return "1 shards remain stopped; shard 0: timed out" in result.stdout + (result.stderr or "")


run_test(test_resumption)
