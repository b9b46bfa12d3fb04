"""Machine 2 is down while `cluster configure` succeeds. Machine 1 is then rolled back, and machine 0 is down during the
next change, which comes from another copy of the cluster directory. With --control machine 1 keeps its files.
"""

import shutil
import time

from reproducer import IS_CONTROL, run_shell
from suspected_helpers import Cluster, print_event


def lose_setting_by_rollback(rollback_command):
    """The shell `rollback_command` puts `snapshot` in the place of `cluster-agent1`. Returns whether a setting is lost."""
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 1 {cluster.start_agents(3)}", is_quiet=True)
    shutil.copytree("cluster", "second")
    cluster.kill_agent(1)
    time.sleep(0.5)
    run_shell("cp -a --sparse=always cluster-agent1 snapshot")
    cluster.start_agent(1)
    cluster.kill_agent(2)
    cluster.run_command("cluster configure --rebuild-delay 86400")
    for index in (0, 1):
        cluster.kill_agent(index)
    time.sleep(0.5)
    if not IS_CONTROL:
        run_shell(rollback_command)
    for index in (1, 2):
        cluster.start_agent(index)
    is_confirmed = Cluster("second").run_command("cluster configure --max-concurrent-rebuilds 5", False).returncode == 0
    cluster.start_agent(0)
    time.sleep(3)
    settings = cluster.run_command("cluster configure").stdout
    is_lost = "86400" not in settings or is_confirmed and "rebuilds 5" not in settings
    print_event(f"a confirmed setting is lost: {is_lost}")
    return is_lost
