# Bug: OTHER-43
# Seconds: 5
# Cores: 0.5
"""OTHER-37 by another input. Root runs `cluster status` in a user's new monitor directory. That caches a
`placement.toml` that only root reads, and every scrape of the user fails from then on.

Expected: the user's scrape succeeds. With --control root runs no command there.
"""

import subprocess

from machines_support import run_test
from reproducer import BINARY, IS_CONTROL, run_shell


def test_scrape(testbed):
    testbed.start_cluster(3, "--shards 1")
    testbed.copy_cluster_files("monitor", ["deployment.toml", "topology.toml", "monitor.token", "tls.crt"])
    run_shell("chown -R 1234:1234 monitor")
    if not IS_CONTROL:
        testbed.run_command("cluster status", cluster="monitor")
    command = f"setpriv --reuid 1234 --regid 1234 --clear-groups {BINARY} cluster metrics --cluster monitor"
    return subprocess.run(command.split(), stdout=subprocess.DEVNULL).returncode


run_test(test_scrape)
