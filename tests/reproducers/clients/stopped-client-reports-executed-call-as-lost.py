# Bug: WRONG-2
# Race: a create must be in flight when its token is revoked
# Seconds: 5
# Cores: 1
"""A mutation that executed is reported with EIO, which the error table defines as "did not execute".

Sessions with a copy of the client files create files while `rotate-secrets --finish` invalidates their token. They
must stop, but a create that was in flight has an unknown outcome (client.md, Errors: only ETIMEDOUT and ESHUTDOWN
say so).
With --control the new files are copied to the clients before the rotation finishes.
"""

import os
import shutil
import threading

from clients_support import BatchSession, Cluster
from reproducer import IS_CONTROL, run_reproducer


def run_attempt():
    with Cluster(disk="file") as cluster:
        client_directory = os.path.join(cluster.directory, "client")
        os.mkdir(client_directory)

        def copy_client_files():
            for name in {"topology.toml", "client.token", "tls.crt"} & set(os.listdir(cluster.cluster_directory)):
                shutil.copy(os.path.join(cluster.cluster_directory, name), client_directory)

        copy_client_files()
        cluster.run_command("cluster rotate-secrets")
        stop_event, failures = threading.Event(), {}

        def create_files(client, session):
            for index in range(10**6):
                reply = session.execute_request("create", path=f"/c{client}-{index}")
                if not reply["ok"]:
                    failures[f"/c{client}-{index}"] = reply
                if not reply["ok"] or stop_event.is_set():
                    return

        sessions = [BatchSession(client_directory, "") for _ in range(16)]
        cluster.processes += [session.process for session in sessions]
        for session in sessions:
            session.require_success("stat", path="/s0")
        threads = [threading.Thread(target=create_files, args=item, daemon=True) for item in enumerate(sessions)]
        for thread in threads:
            thread.start()
        if IS_CONTROL:
            copy_client_files()
        cluster.run_command("cluster rotate-secrets --finish")
        stop_event.set()
        for thread in threads:
            thread.join()
        observer = cluster.start_batch()
        executed = [
            (path, reply)
            for path, reply in failures.items()
            if reply["error"] not in ("ETIMEDOUT", "ESHUTDOWN") and observer.execute_request("stat", path=path)["ok"]
        ]
        print(
            f"{len(failures)} creates failed, and {len(executed)} of them executed despite a definite error",
            executed[:1],
        )
        return bool(executed)


run_reproducer(lambda: any(run_attempt() for _ in range(5)))
