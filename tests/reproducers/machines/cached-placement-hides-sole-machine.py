# Bug: WRONG-51
# Seconds: 15
# Cores: 0.5
"""WRONG-39 remains for a cluster on one machine. Its agent has a new port after each `cluster up`, and the
`placement.toml` that a scrape has cached overrides fresh copies of the monitor's files.

Expected: with fresh copies, the monitor sees the agent and the servers. With --control it has not scraped before.
"""

from machines_support import run_test
from reproducer import IS_CONTROL

MONITOR_FILES = ["deployment.toml", "topology.toml", "monitor.token"]


def test_monitor(testbed):
    testbed.run_command("cluster up --shards 1 --capacity-gib 1")
    testbed.copy_cluster_files("monitor", MONITOR_FILES)
    if not IS_CONTROL:
        testbed.run_command("cluster status", cluster="monitor")
    testbed.run_command("cluster down")
    testbed.run_command("cluster up")
    testbed.copy_cluster_files("monitor", MONITOR_FILES)
    testbed.run_command("cluster status", False, cluster="monitor")
    output = testbed.run_command("cluster metrics", cluster="monitor", is_quiet=True).stdout
    samples = [line for line in output.splitlines() if not line.startswith("#") and line.split("{")[0].endswith("_up")]
    print(*samples, sep="\n")
    return not samples or any(sample.endswith(" 0.0") for sample in samples)


run_test(test_monitor)
