# Bug: SECURITY-51
# Expected failure: the fenced node still creates files
# Seconds: 8
# Cores: 0.5
"""Two nodes are added after a copy of the disks. The cluster is restored from that copy, and the operator repeats `add-client`
for both, as credentials.md advises, but in the other order. The numbers are issued again, and a token depends only on the cluster
id and the number, so the token that node a already has now belongs to b. `cluster fence a` succeeds, stops b, and leaves a its access.

Expected: after `fence a`, the files that a was given grant nothing. With --control, the disks are not restored.
"""

import shutil

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer, run_shell


def test_fence():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1")
    cluster.run_command("cluster down")
    run_shell(f"cp --sparse=always {cluster.get_disk_path(0, 0)} copy")
    cluster.run_command("cluster up")
    for name in "ab":
        cluster.run_command(f"cluster add-client {name} {name}-files")
    cluster.run_command("cluster down")
    if not IS_CONTROL:
        shutil.move("copy", cluster.get_disk_path(0, 0))
    cluster.run_command("cluster up")
    cluster.run_command("cluster clients")
    cluster.run_command("fs --cluster a-files create /before-repetition", check=False)
    for name in "ba":
        cluster.run_command(f"cluster add-client {name} {name}-repeated-files")
    cluster.run_command("cluster fence a")
    cluster.run_command("cluster clients")
    cluster.run_command("fs --timeout 3 --cluster b-files create /by-b", check=False)
    has_access = cluster.run_command("fs --timeout 3 --cluster a-files create /by-a", check=False).returncode == 0
    if has_access:
        print("the fenced node still creates files")
    return has_access


run_reproducer(test_fence)
