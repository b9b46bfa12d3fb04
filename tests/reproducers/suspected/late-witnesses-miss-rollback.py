# Bug: LOSS-90
# Expected failure: the rolled-back shard has served: True
# Seconds: 50
# Cores: 2
"""The disks of all three replicas are rolled back in place. The machines of both intact witnesses start a few seconds
later.

Expected: the shard does not deny the saved file or grant its inode id again, and it reports the
rollback. The second part of the output tells whether the witnesses reveal the loss once 150 MB have passed through the
log. With --control the witnesses start first.
"""

import os
import signal
import time

from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from store_support import create_files
from suspected_helpers import Cluster, print_event

FILE_COUNT = 10000


def main():
    cluster = Cluster()
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 2 {cluster.start_agents(5)}", is_quiet=True)
    require(len(cluster.get_shards()[0]["witnesses"]) == 2, "the shard lacks a witness")
    paths = [cluster.get_disk_path(0, index) for index in range(3)]
    replica_machines = [int(path.parts[-5].removeprefix("cluster-agent")) for path in paths]
    witness_machines = sorted(set(range(5)) - set(replica_machines))
    time.sleep(3)
    pids = cluster.list_server_pids(0, "[012]")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    run_shell("; ".join(f"cp --sparse=always {path} snapshot{index}" for index, path in enumerate(paths)))
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    saved_id = cluster.run_batch([{"op": "create", "path": f"/saved{index}"} for index in range(100)])[0]["id"]
    time.sleep(1)
    for machine in range(5):
        cluster.kill_agent(machine)
    time.sleep(1)
    run_shell("; ".join(f"cp --sparse=always snapshot{index} {path}" for index, path in enumerate(paths)))

    for machine in witness_machines * IS_CONTROL:
        cluster.start_agent(machine)
    time.sleep(1)
    for machine in replica_machines:
        cluster.start_agent(machine)
    session = cluster.start_session("--timeout 8 --no-leases --concurrency 64")
    reply = session.execute_request("stat", path="/saved0")
    print_event(f"stat of the saved file: {reply.get('error', 'ok')}")
    has_served = reply.get("error") == "ENOENT"
    if has_served:
        new_id = session.require_success("create", path="/new")["id"]
        print_event(f"/saved0 had the id {saved_id}, and /new has {new_id}")
        assert not create_files(session, range(FILE_COUNT)), "a create failed"
        print_event("the witnesses start")
        for machine in witness_machines:
            cluster.start_agent(machine)
    is_reported = wait_until(
        lambda: "older copy" in cluster.run_command("cluster status", False, is_quiet=True).stdout, 15, 0.5
    )
    cluster.run_command("cluster status", False)
    print_event(f"the rolled-back shard has served: {has_served}; the rollback is reported: {is_reported}")
    return has_served


run_reproducer(main)
