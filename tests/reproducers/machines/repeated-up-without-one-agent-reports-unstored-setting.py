# Bug: WRONG-66
# Expected failure: ^exit codes \[4, 0\], and the setting is lost$
# Seconds: 10
# Cores: 0.5
"""`cluster up --rebuild-delay` fails because only one agent of three can store the change. While one agent is down, its
repetition sees the value in the others' memory and succeeds. The setting is then lost.

Expected: a command that succeeds has stored the setting on a majority. With --control all agents can store it.
"""

import glob
import os
import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell

COMMAND = "cluster up --rebuild-delay 86400"


def test_setting():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --replicas 1 --capacity-gib 1 {cluster.start_agents(3)}")
    shutil.copytree("cluster", "second")
    lock_paths = [] if IS_CONTROL else glob.glob("cluster-agent[12]/deployments/*/placement.lock")
    for path in lock_paths:
        run_shell(f"rm {path}; mkdir {path}")
    exit_codes = [cluster.run_command(COMMAND, False).returncode]
    cluster.kill_agent(2)
    exit_codes.append(cluster.run_command(COMMAND, False).returncode)
    for index in (0, 1):
        cluster.kill_agent(index)
    for path in lock_paths:
        os.rmdir(path)
    for index in (1, 2):
        cluster.start_agent(index)
    is_lost = "86400" not in Cluster("second").run_command("cluster configure").stdout
    print(f"exit codes {exit_codes}, and the setting is {'lost' if is_lost else 'kept'}")
    return 0 in exit_codes and is_lost


run_reproducer(test_setting)
