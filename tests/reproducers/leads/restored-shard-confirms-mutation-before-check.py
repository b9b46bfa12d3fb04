# Bug: LOSS-28
# Race: a request must arrive before the other shard's answer
# Seconds: 15
# Cores: 1
"""A shard that was restored from an older copy serves nothing while a shard that knows better runs.

Calls of setxattr are pending when shard 1 starts on the copy. The operator then puts the current disks back, as
`cluster status` advises.
Expected: every attribute that was confirmed as saved exists. With --control shard 1 restarts on its current disks.
"""

import shutil
import subprocess
import time

from operator_support import Cluster, Session
from reproducer import IS_CONTROL, run_reproducer


def run_scenario(cluster_index):
    cluster = Cluster(f"cluster{cluster_index}")

    def copy_disks(source_suffix, target_suffix):
        for index in range(3):
            path = cluster.get_disk_path(1, index)
            subprocess.run(["cp", "--sparse=always", f"{path}{source_suffix}", f"{path}{target_suffix}"], check=True)

    def inject_fault(action):
        return cluster.run_command(f"fault {action} --shard 1 --replica all", is_quiet=True)

    cluster.run_command("cluster up --shards 2 --capacity-gib 1 --allow-faults")
    cluster.run_command("fs mkdir /d --shard 1")
    cluster.run_command("fs create /d/old")
    cluster.run_command("cluster down")
    copy_disks("", ".old")
    cluster.run_command("cluster up --allow-faults")
    cluster.run_command("fs mkdir /d/remote --shard 0")
    for attempt in range(1):
        sessions = [Session(cluster, 3) for _ in range(8)]
        for index, session in enumerate(sessions):
            assert session.execute_request("setxattr", path="/d/old", name="user.before", value="1")["ok"], (
                "setxattr failed"
            )
        time.sleep(1)
        inject_fault("kill")
        copy_disks("", ".current")
        if not IS_CONTROL:
            copy_disks(".old", "")
        names = [f"user.pending-{index}" for index in range(8)]
        for session, name in zip(sessions, names):
            session.send_request("setxattr", path="/d/old", name=name, value="1")
        inject_fault("power-on")
        replies = [session.read_reply() for session in sessions]
        print(f"attempt {attempt}: {[reply.get('error', 'saved') for reply in replies]}")
        saved_names = [name for name, reply in zip(names, replies) if reply.get("saved")]
        if saved_names:
            cluster.run_command("cluster status", False)
        inject_fault("kill")
        if not IS_CONTROL:
            copy_disks(".current", "")
        inject_fault("power-on")
        cluster.run_command("fs stat /d/remote", is_quiet=True)
        if saved_names:
            replies = cluster.run_batch(
                [{"op": "getxattr", "path": "/d/old", "name": name} for name in saved_names], check=False
            )
            print([(name, reply.get("error")) for name, reply in zip(saved_names, replies)])
            return any(reply.get("error") == "ENODATA" for reply in replies)
        for session in sessions:
            session.process.kill()
    cluster.stop_processes()
    shutil.rmtree(cluster.directory)
    return False


run_reproducer(lambda: any(run_scenario(index) for index in range(2 if IS_CONTROL else 15)))
