# Bug: SECURITY-17
# Seconds: 5
# Cores: 0.5
"""A member of the group of an agent's directory can hold its lock without any token. `cluster up` then fails.

Expected: `cluster up` starts the cluster. A group that may read the admin token keeps its access. With --control the
member locks nothing.
"""

import os
import subprocess

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell

MEMBER = f"setpriv --reuid 4321 --regid {os.getegid()} --clear-groups"


def test_lock():
    cluster = Cluster()
    run_shell("chmod 755 .; mkdir -m 755 cluster")
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    if not IS_CONTROL:
        arguments = [*MEMBER.split(), "flock", "--shared", "cluster", "-c", "echo; sleep 600"]
        subprocess.Popen(arguments, stdout=subprocess.PIPE).stdout.readline()
    if cluster.run_command("cluster up", False).returncode:
        return True
    cluster.run_command("cluster down")
    run_shell("chmod g+r cluster cluster/admin.token")
    cluster.run_command("cluster up")
    run_shell(f"{MEMBER} ls cluster")


run_reproducer(test_lock)
