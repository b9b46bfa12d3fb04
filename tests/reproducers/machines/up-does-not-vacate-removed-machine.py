# Bug: HANG-96
# Race: the command must be killed before it has sent the placement to a second machine
# Seconds: 20
# Cores: 0.5
"""`add-shards` is killed once the first machine, which reaches no other, has committed the placement. The others remove a
machine that has a new member, and then learn the placement.

Expected: `cluster up` opens the shard. With --control no machine is removed.
"""

import glob
import pathlib
import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL, require, run_shell, wait_until


def test_growth(testbed):
    def change_routes(action):
        for machine in 1, 2, 3:
            run_shell(f"ip -n machines-0 route {action} blackhole {testbed.ip_addresses[machine]}")

    def has_placement(machine):
        (path,) = glob.glob(f"agent{machine}/deployments/*/placement.toml")
        return "shard = 1" in pathlib.Path(path).read_text()

    testbed.start_cluster(3, "--shards 1")
    testbed.start_agent(3)
    testbed.run_command(f"cluster add-machine {testbed.get_address(3)}")
    change_routes("add")
    # The first machine answers the commit 1.5 s after `placement.toml` has changed.
    tracer = subprocess.Popen(
        f"strace -f -o /dev/null -e trace=fsync -e inject=fsync:delay_exit=500000 -p {testbed.agents[0].pid}".split(),
        stderr=subprocess.PIPE,
    )
    tracer.stderr.readline()
    command = testbed.start_command("cluster add-shards 1")
    require(wait_until(lambda: has_placement(0), 60), "no placement was committed")
    command.kill()
    command.wait()
    tracer.kill()
    run_shell(f"ip route add blackhole {testbed.ip_addresses[0]}")
    if not IS_CONTROL:
        testbed.run_command(f"cluster remove-machine {testbed.get_address(3)}")
    require(not has_placement(1) and not has_placement(2), "the placement reached another machine")
    run_shell(f"ip route delete blackhole {testbed.ip_addresses[0]}")
    change_routes("delete")
    assert wait_until(lambda: has_placement(1) and has_placement(2), 60), "the placement does not spread"
    return testbed.run_command("cluster up", False).returncode


run_test(test_growth)
