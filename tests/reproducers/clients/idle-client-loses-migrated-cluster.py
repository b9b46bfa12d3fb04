# Bug: HANG-20
# Race: the client must not have reconnected before the moves
# Seconds: 70
# Cores: 0.5
"""After a restart of the servers, a running but idle client no longer hears of member changes, and loses the cluster in
a migration.

A session with its own copy of the client files uses every shard and then idles. The operator runs `down` and `up`,
adds three machines and drains the three old ones. The client runs and is reachable throughout.
Expected (machines.md): these commands cause no client error, so the session's next calls succeed.
With --control there is no restart.
"""

import os
import shutil
import subprocess
import time

from clients_support import BatchSession, Cluster
from reproducer import BINARY, IS_CONTROL, run_reproducer

ADDRESSES = [f"127.0.0.{11 + index}:7400" for index in range(6)]


def detect_bug():
    cluster, agents = Cluster(2, disk="file", options="--inventory inventory.toml"), []
    os.chdir(cluster.directory)
    try:
        subprocess.run([BINARY, "cluster", "create-secrets", "--cluster", "secrets"], check=True, capture_output=True)
        for index, address in enumerate(ADDRESSES):
            shutil.copytree("secrets", f"agent{index}")
            agents.append(
                subprocess.Popen(
                    [BINARY, "agent", "--directory", f"agent{index}", "--listen", address],
                    stdout=subprocess.PIPE,
                    stderr=subprocess.DEVNULL,
                )
            )
            assert agents[-1].stdout.readline(), f"agent {address} did not start"
        with open("inventory.toml", "w") as inventory:
            inventory.write(
                'secrets = "secrets"\n' + "".join(f'[[agents]]\naddress = "{address}"\n' for address in ADDRESSES[:3])
            )
        with cluster:
            os.mkdir("client")
            for name in {"topology.toml", "client.token", "tls.crt"} & set(os.listdir("cluster")):
                shutil.copy(f"cluster/{name}", "client")
            session = BatchSession("client", "--timeout 8")
            cluster.processes.append(session.process)
            for shard in range(2):
                session.require_success("create", path=f"/s{shard}/before")
            time.sleep(5)
            if not IS_CONTROL:
                cluster.run_command("cluster down")
                cluster.run_command("cluster up")
            time.sleep(10)
            for address in ADDRESSES[3:]:
                cluster.run_command(f"cluster add-machine {address}")
            for address in ADDRESSES[:3]:
                cluster.run_command(f"cluster drain-machine {address}")
                time.sleep(2)
            time.sleep(5)
            cluster.run_command("fs create /s0/other /s1/other")
            replies = [session.execute_request("create", path=f"/s{index % 2}/after{index}") for index in range(4)]
            print("the idle session's next creates:", [reply.get("error", "ok") for reply in replies], replies[-1])
            return not all(reply["ok"] for reply in replies)
    finally:
        for agent in agents:
            agent.kill()
            agent.wait()
        shutil.rmtree(cluster.directory, ignore_errors=True)


run_reproducer(detect_bug)
