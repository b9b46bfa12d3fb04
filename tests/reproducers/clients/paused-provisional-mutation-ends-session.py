# Bug: OTHER-3
# Race: the shard must refuse the replay as expired
# Seconds: 165
# Cores: 0.5
"""A session without open files ends if its provisional mutation expires during a pause and the leader has changed.

Expected: a request after the pause succeeds. With --control the pause lasts 5 s.
"""

import signal
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer


def detect_bug():
    with Cluster(1, disk="simulated") as cluster:
        session = cluster.start_batch("")
        session.require_success("create", path="/early")
        cluster.inject_fault("flush-stall", shard=0)
        reply = session.require_success("create", path="/provisional", durability="async")
        require(not reply["saved"], f"the reply {reply} is not provisional")
        session.process.send_signal(signal.SIGSTOP)
        cluster.inject_fault("power-loss", shard=0)
        cluster.inject_fault("power-on", shard=0)
        # The release of this client's record raises the watermark above the paused mutation.
        cluster.run_command("fs create /other")
        time.sleep(5 if IS_CONTROL else 160)
        session.process.send_signal(signal.SIGCONT)
        fsync = session.execute_request("fsync")
        print("fsync:", fsync)
        if fsync["ok"]:
            session.require_success("stat", path="/provisional")
        require(IS_CONTROL or not fsync["ok"], "the replay did not expire")
        error = session.execute_request("create", path="/later").get("error")
        print("the create after the pause:", error)
        return error is not None


run_reproducer(detect_bug)
