# Bug: SECURITY-15
# Seconds: 50
# Cores: 0.5
"""`placement.lock` has mode 0644, so a local user without any token can hold it. That agent then stores no state, and
a lost member of the shard that it leads is never rebuilt. With --control the user locks `store.toml`, which it cannot open.
"""

import glob
import os
import subprocess

from machines_support import run_test
from reproducer import IS_CONTROL, wait_until


def test_rebuild(testbed):
    os.umask(0o022)
    testbed.start_cluster(4, "--shards 1 --rebuild-delay 2")
    leader = testbed.get_status()["shards"][0]["leader"]
    host, lost = testbed.find_host(f"s0r{leader}"), testbed.find_host(f"s0r{(leader + 1) % 3}")
    path = glob.glob(f"agent{host}/deployments/*/{'store.toml' if IS_CONTROL else 'placement.lock'}")[0]
    subprocess.Popen(["flock", path, "sleep", "1000"], user=999, group=999, extra_groups=[])
    testbed.kill_agent(lost)
    is_rebuilt = wait_until(lambda: not testbed.get_status()["machines"][lost]["replicas"], 60, 1)
    testbed.run_command("cluster status")
    return not is_rebuilt


run_test(test_rebuild)
