# Bug: SECURITY-8
# Seconds: 5
# Cores: 1
"""`fs mkdir -p -m 1777 /srv/project/tmp` gives the mode to the last directory only, as mkdir(1) does.

Expected: another user cannot create in /srv/project, and with -m 777 cannot replace the last directory by a symlink.
With --control the parents exist already.
"""

import os

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_scenario():
    os.umask(0o022)
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    if IS_CONTROL:
        cluster.run_command("fs mkdir -p /srv/project")
    cluster.run_command("fs mkdir -p -m 1777 /srv/project/tmp")
    replies = cluster.run_batch([{"op": "stat", "path": path} for path in ("/srv", "/srv/project")])
    print("modes of the parents:", [reply["mode"] for reply in replies])
    return any(int(reply["mode"], 8) & 0o002 for reply in replies)


run_reproducer(run_scenario)
