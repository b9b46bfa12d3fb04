# Bug: WRONG-39
# Seconds: 15
# Cores: 1
"""A scrape caches `placement.toml` in the monitor's directory. That file overrides fresh copies of the four documented
files, so the monitor shows the old machines for good: after all machines were replaced between two scrapes, and after
a restore on other machines.

With --control the monitor's directory is emptied before each copy.
"""

import os
import shutil

from machines_support import run_test
from reproducer import IS_CONTROL, require

MONITOR_FILES = ["deployment.toml", "topology.toml", "monitor.token", "tls.crt"]


def test_monitor(testbed):
    def lists_machines(machines):
        if IS_CONTROL:
            shutil.rmtree("monitor", ignore_errors=True)
        testbed.copy_cluster_files("monitor", MONITOR_FILES)
        output = testbed.run_command("cluster machines", False, cluster="monitor").stdout
        return all(testbed.get_address(machine) in output for machine in machines)

    testbed.start_cluster(3, "--shards 1")
    require(lists_machines(range(3)), "the monitor lacks the first machines")
    for machine in range(3):
        testbed.start_agent(machine + 3)
        testbed.run_command(f"cluster add-machine {testbed.get_address(machine + 3)}")
        testbed.run_command(f"cluster remove-machine {testbed.get_address(machine)}")
    if not lists_machines(range(3, 6)):
        return True
    testbed.run_command("cluster backup backup")
    testbed.run_command("cluster down")
    os.rename("cluster", "original")
    testbed.run_command("cluster restore backup --inventory inventory.toml")
    return not lists_machines(range(3))


run_test(test_monitor)
