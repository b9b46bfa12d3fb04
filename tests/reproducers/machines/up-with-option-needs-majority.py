# Bug: OTHER-44
# Seconds: 20
# Cores: 1
"""With half of the machines absent, `cluster up --rebuild-delay N` starts the others, but exits with 4 after 10 s, names
no absent machine and does not wait for the shards.

Expected: it names the absent machines (O24), and exits with 0 only if the setting has changed. With --control only one of six machines is absent.
"""

from machines_support import run_test
from reproducer import IS_CONTROL


def test_start(testbed):
    testbed.start_cluster(6, "--shards 1")
    testbed.run_command("cluster down")
    for machine in [5] if IS_CONTROL else [3, 4, 5]:
        testbed.kill_agent(machine)
    result = testbed.run_command("cluster up --rebuild-delay 3600", False)
    testbed.run_command("fs stat /")
    if "warning: starting without a machine" not in result.stdout:
        return True
    if result.returncode:
        return IS_CONTROL or "the cluster is up, but its rebuild settings did not change" not in result.stdout
    return "--rebuild-delay 3600" not in testbed.run_command("cluster configure").stdout


run_test(test_start)
