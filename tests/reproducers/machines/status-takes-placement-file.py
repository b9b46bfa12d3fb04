# Bug: OTHER-71
# Expected failure: ^1002\$ cluster up  \[exit code [1-9]
# Seconds: 20
# Cores: 0.5
"""OTHER-61 by another command: if the group may write the placement and the topology, `cluster status` of the directory's
owner takes both files after an automatic rebuild, and the service account's `cluster up` fails with EPERM.

Expected: the service account can still run `cluster up`. With --control the owner runs no command.
"""

import subprocess

from operator_support import Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer, run_shell, wait_until

OWNER_ID, SERVICE_ID, GROUP_ID = 1001, 1002, 2000


def run_as(user_id, command):
    result = subprocess.run(
        [BINARY, *command.split(), "--cluster", "cluster"], user=user_id, group=GROUP_ID, extra_groups=[]
    )
    print(f"{user_id}$ {command}  [exit code {result.returncode}]")
    return result.returncode


def test_lock():
    cluster = Cluster()
    options = cluster.start_agents(4)
    run_shell(f"chmod -R a+rX cluster-secrets; install -d -o {OWNER_ID} -g {GROUP_ID} -m 2770 cluster")
    assert not run_as(SERVICE_ID, f"cluster up --shards 1 --capacity-gib 1 --rebuild-delay 2 {options}")
    assert not run_as(SERVICE_ID, "cluster add-shards 1")
    run_shell("chmod g+rw cluster/topology.* cluster/placement.*; chmod g+r cluster/* cluster/tls.crt; cp -a cluster observer; ls -n cluster")
    observer = Cluster("observer")
    host = int(cluster.get_disk_path(0, 0).parts[-5][-1])
    cluster.kill_agent(host)
    assert wait_until(lambda: [it["index"] for it in observer.get_shards()[0]["replicas"]] == [1, 2, 3], 60, 0.5)
    cluster.start_agent(host)
    if not IS_CONTROL:
        run_as(OWNER_ID, "cluster status")
    run_shell("ls -n cluster")
    run_as(SERVICE_ID, "cluster add-shards 1")
    run_as(SERVICE_ID, "cluster down")
    return run_as(SERVICE_ID, "cluster up") != 0


run_reproducer(test_lock)
