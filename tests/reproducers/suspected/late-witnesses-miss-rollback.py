# Bug: LOSS-90
# Seconds: 50
# Cores: 2
"""The disks of all three replicas are rolled back in place. The machines of both intact witnesses start only after 150 MB
have passed through the log, and after the agents have given the witnesses successors on two further machines.

Expected: the shard reports the rollback once the witnesses answer, and serves nothing from then on. With --control the
witnesses start first, and the shard never serves.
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
    cluster.run_command(f"cluster up --shards 1 --capacity-gib 2 {cluster.start_agents(7)}", is_quiet=True)
    require(len(cluster.get_shards()[0]["witnesses"]) == 2, "the shard lacks a witness")
    paths = [cluster.get_disk_path(0, index) for index in range(3)]
    witness_paths = [cluster.get_disk_path(0, index) for index in (254, 255)]
    witness_machines = [int(path.parts[-5].removeprefix("cluster-agent")) for path in witness_paths]
    time.sleep(3)
    pids = cluster.list_server_pids(0, "[012]")
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    run_shell("; ".join(f"cp --sparse=always {path} snapshot{index}" for index, path in enumerate(paths)))
    for pid in pids:
        os.kill(pid, signal.SIGCONT)
    cluster.run_batch([{"op": "create", "path": f"/saved{index}"} for index in range(100)])
    time.sleep(1)
    for machine in range(7):
        cluster.kill_agent(machine)
    time.sleep(1)
    run_shell("; ".join(f"cp --sparse=always snapshot{index} {path}" for index, path in enumerate(paths)))

    for machine in witness_machines * IS_CONTROL:
        cluster.start_agent(machine)
    time.sleep(1)
    for machine in sorted(set(range(7)) - set(witness_machines)):
        cluster.start_agent(machine)
    session = cluster.start_session("--timeout 8 --no-leases --concurrency 64")
    reply = session.execute_request("stat", path="/saved0")
    print_event(f"stat of the saved file: {reply.get('error', 'ok')}")
    if IS_CONTROL:
        assert reply.get("error") != "ENOENT"
    else:
        assert not create_files(session, range(FILE_COUNT)), "a create failed"

        def list_witnesses():
            return {it["index"] for it in cluster.get_shards()[0]["witnesses"]}

        assert wait_until(lambda: list_witnesses() == {252, 253}, 60, 0.5), "the witnesses have no successors"
        print_event("the witnesses start")
        for machine in witness_machines:
            cluster.start_agent(machine)
    is_reported = wait_until(
        lambda: "restored from an older copy" in cluster.run_command("cluster status", False, is_quiet=True).stdout, 15, 0.5
    )
    cluster.run_command("cluster status", False)
    is_denied = session.execute_request("stat", path="/saved0").get("error") == "ENOENT"
    print_event(f"the rollback is reported: {is_reported}; the saved file is still denied: {is_denied}")
    return is_denied or not is_reported


run_reproducer(main)
