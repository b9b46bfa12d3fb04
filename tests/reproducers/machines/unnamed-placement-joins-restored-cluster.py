# Bug: WRONG-57
# Seconds: 15
# Cores: 1
"""A second directory has the `placement.toml` of a cluster on one machine, or that of an earlier release. Neither names
its cluster, so beside the files of a restored cluster it overrides that one's machines.

Expected: the directory finds the restored cluster. With --control it has no `placement.toml`.
"""

import os
import pathlib

from machines_support import run_test
from reproducer import IS_CONTROL, run_shell

MONITOR_FILES = ["deployment.toml", "topology.toml", "monitor.token", "tls.crt"]


def test_monitors(testbed):
    testbed.start_cluster(1, "--shards 1 --replicas 1")
    for directory in ("current", "earlier"):
        testbed.copy_cluster_files(directory, MONITOR_FILES if IS_CONTROL else [*MONITOR_FILES, "placement.toml"])
    if not IS_CONTROL:
        run_shell("sed -i 's/^format_version = 3/format_version = 1/; /^cluster_id/d' earlier/placement.toml")
    testbed.run_command("cluster backup backup")
    testbed.run_command("cluster down")
    os.rename("cluster", "original")
    testbed.start_agent(1)
    pathlib.Path("inventory.toml").write_text(f'secrets = "secrets"\n[[agents]]\naddress = "{testbed.get_address(1)}"\n')
    testbed.run_command("cluster restore backup --inventory inventory.toml")
    outputs = []
    for directory in ("current", "earlier"):
        testbed.copy_cluster_files(directory, MONITOR_FILES)
        outputs.append(testbed.run_command("cluster machines", False, cluster=directory).stdout)
    return any(testbed.get_address(1) not in output for output in outputs)


run_test(test_monitors)
