# Bug: WRONG-27
# Seconds: 10
# Cores: 1
"""`cluster configure` exits with 0 only if the cluster has the setting.

The operator's directory holds an admin token that every agent rejects. With --control it holds the right one.
"""

import shutil
import time

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until


def run_scenario():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 --rebuild-delay 3 {cluster.start_agents(4)}")
    shutil.copytree(cluster.directory, "operator")
    if not IS_CONTROL:
        cluster.run_command("cluster create-secrets --cluster other")
        shutil.copy("other/admin.token", "operator")
    result = cluster.run_command("cluster configure --rebuild-delay 86400 --cluster operator", False)
    cluster.run_command("cluster configure --cluster operator", False)
    time.sleep(2)
    cluster.run_command("cluster configure")
    cluster.kill_agent(int(cluster.get_disk_path(0, 1).parts[-5][-1]))
    is_rebuilt = wait_until(
        lambda: any(replica["index"] > 2 for replica in cluster.get_shards()[0]["replicas"]), 15, 0.5
    )
    print(f"a rebuild began within 15 s: {is_rebuilt}")
    return result.returncode == 0 and is_rebuilt


run_reproducer(run_scenario)
