# Bug: LOSS-18
# Seconds: 60
# Cores: 0.5
"""The restore of all disks from a copy leaves a shard stopped if all of its members have moved since.

Expected: the shard serves the copy, at the latest after `cluster resume`. With --control no member moves.
"""

import glob

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

MACHINES = range(6)


def test_restore(testbed):
    testbed.start_cluster(len(MACHINES), "--shards 1 --max-witnesses 0")
    testbed.run_command("fs mkdir /before")
    testbed.run_command("cluster down")
    directories = [glob.glob(f"agent{machine}/deployments/*")[0] + "/disks" for machine in MACHINES]
    for machine in MACHINES:
        run_shell(f"mkdir -p {directories[machine]}; cp -a --sparse=always {directories[machine]} copy{machine}")
    testbed.run_command("cluster up")
    for member in [] if IS_CONTROL else ("s0r0", "s0r1", "s0r2"):
        testbed.run_command(f"cluster drain-machine {testbed.get_address(testbed.find_host(member))}")
    testbed.run_command("cluster down")
    for machine in MACHINES:
        run_shell(f"rm -rf {directories[machine]}; mv copy{machine} {directories[machine]}")
        # The agent would take another empty directory for the mountpoint of an absent volume.
        run_shell(f"rmdir --ignore-fail-on-non-empty {directories[machine]}")
    testbed.run_command("cluster up --timeout 8", check=False)
    testbed.run_command("cluster resume --accept-data-loss --timeout 8", check=False)
    testbed.run_command("cluster status", check=False)
    exit_code = testbed.run_command("fs --timeout 10 stat /before", check=False).returncode
    print(f"stat of the restored directory exited with {exit_code}")
    return exit_code != 0


run_test(test_restore)
