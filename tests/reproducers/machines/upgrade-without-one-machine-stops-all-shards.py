# Bug: HANG-63
# Expected failure: may run on an older copy
# Seconds: 20
# Cores: 0.5
"""If one machine does not return from the upgrade, the shards that have no replica on it serve nothing either.

No disk of the previous release has a start record, so every shard waits for an answer of every other one.
Expected: shard 0, whose three replicas run, serves. With --control the start records are not deleted.
"""

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

MACHINES = range(6)


def test_upgrade(testbed):
    testbed.start_cluster(len(MACHINES), "--shards 2 --max-witnesses 0")
    testbed.run_command("fs create /saved")
    testbed.run_command("cluster down")
    absent_machine = testbed.find_host("s1r0")
    assert all(testbed.find_host(f"s0r{index}") != absent_machine for index in range(3))
    for machine in MACHINES:
        testbed.kill_agent(machine)
    if not IS_CONTROL:
        run_shell("rm -r agent*/deployments/*/starts")
    for machine in set(MACHINES) - {absent_machine}:
        testbed.start_agent(machine)
    testbed.run_command("cluster up --timeout 5", check=False)
    testbed.run_command("cluster status", check=False)
    return testbed.run_command("fs --timeout 10 stat /saved", check=False).returncode != 0


run_test(test_upgrade)
