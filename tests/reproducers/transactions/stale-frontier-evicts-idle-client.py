# Bug: OTHER-3
# Race: the old leader must answer before it steps down
# Seconds: 155
# Cores: 0.5
"""A client without handles keeps a usable session after any silence, and a paused server causes no timeout.

The followers of shard 1 restart in turn, so idle clients have a connection only to the leader. The leader is then
cut off from its followers and paused for 140 s. Its successor serves another client, and releases the idle sessions.
The idle clients each submit a create when the old leader resumes.

Expected: the creates succeed.
With the bug: the deposed leader answers `PositionRequired` with its old frontier, without confirming its leadership.
The new leader finds that LSN below its release watermark and answers `Evicted`, which ends the session on all
shards.
With --control the old leader resumes 3 s before the creates.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from transactions_support import Cluster

SESSION_COUNT = 8


def main():
    with Cluster(shard_count=2, options="--allow-faults") as cluster:
        sessions = [cluster.start_session() for _ in range(SESSION_COUNT)]
        for index, session in enumerate(sessions):
            session.require_success("create", path=f"/s1/before{index}")
        leader = cluster.get_status()[1]["leader"]
        for follower in set(range(3)) - {leader}:
            for action in ("kill", "power-on"):
                cluster.run_command(f"fault {action} --shard 1 --replica {follower}")
            time.sleep(2)
        pid = cluster.find_server_pids()[1, leader]
        cluster.run_command(f"fault partition --peers own-shard --shard 1 --replica {leader}")
        cluster.stop_process(pid)
        cluster.run_command("fs create /s1/other")
        time.sleep(140)
        cluster.resume_processes()
        if IS_CONTROL:
            time.sleep(3)
        for index, session in enumerate(sessions):
            session.send_request("create", path=f"/s1/after{index}")
        outcomes = [session.receive_reply().get("error", "ok") for session in sessions]
        print("creates after the old leader resumed:", outcomes)
        cluster.run_command("fault restore-network --shard 1 --replica all")
        time.sleep(3)
        later = [
            session.execute_request("create", path=f"/s0/later{index}").get("error", "ok")
            for index, session in enumerate(sessions)
        ]
        print("creates on shard 0, 3 s after the end of all faults:", later)
        return int(any(outcome != "ok" for outcome in outcomes + later))


run_reproducer(main)
