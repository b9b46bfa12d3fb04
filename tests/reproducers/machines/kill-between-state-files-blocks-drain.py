# Bug: HANG-50
# Race: the kill must come between the two writes of one state
# Seconds: 90
# Cores: 1
"""An agent that is killed between `placement.toml` and `topology.toml` at the start of a rebuild leaves a member that
has a machine but no record in the map. The shard cancels it, but nothing marks it as removed, so that machine can
never be drained or removed.

With --control the agent is killed after it has written both files.
"""

import glob
import subprocess
import time

from machines_support import run_test
from reproducer import IS_CONTROL, require, wait_until


def test_drain(testbed):
    testbed.start_cluster(4, "--shards 1")
    leader = testbed.find_host(f"s0r{testbed.get_status()['shards'][0]['leader']}")
    hosts = [testbed.find_host(f"s0r{index}") for index in range(3)]
    drained = next(host for host in hosts if host != leader)
    spare = next(machine for machine in range(4) if machine not in hosts)
    name = "topology.toml" if IS_CONTROL else "placement.toml"
    path = glob.glob(f"agent{leader}/deployments/*/{name}")[0]
    content = open(path).read()
    # Each fsync of the leader's agent takes 50 ms.
    subprocess.Popen(
        f"strace -f -qq -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=50000 -p {testbed.agents[leader].pid}".split()
    )
    time.sleep(1)
    command = testbed.start_command(f"cluster drain-machine {testbed.get_address(drained)} --timeout 90")
    require(wait_until(lambda: "index = 3" in open(path).read() or IS_CONTROL and open(path).read() != content, 20, 0), "no rebuild started")
    testbed.kill_agent(leader)
    testbed.start_agent(leader)
    print(command.communicate()[0], end="")
    require(command.returncode == 0, "the first drain failed")
    testbed.run_command(f"cluster add-machine {testbed.get_address(drained)}")
    result = testbed.run_command(f"cluster remove-machine {testbed.get_address(spare)} --timeout 30", False)
    if result.returncode:
        testbed.run_command("cluster machines")
        testbed.run_command("cluster status")
        testbed.run_command("cluster down")
        testbed.run_command("cluster up")
        result = testbed.run_command(f"cluster remove-machine {testbed.get_address(spare)} --timeout 30", False)
    return result.returncode != 0


run_test(test_drain)
