# Bug: LOSS-5
# Seconds: 5
# Cores: 1
"""A mutation by path executes although a provisional mutation that returned before its submission is lost.

A session renames /s0/result to /s0/backup (provisional). The shard loses power. During the outage, when nobody can
know of a loss, the session submits a rename of /s0/new to /s0/result. Another client takes the name /s0/backup
before the session reaches the new leader, so the replay of the first rename is lost.
Expected (semantics.md, Replay): the second rename is lost too (EIO), and the saved file keeps a name.
With --control the other client creates an unrelated name, so both renames succeed and the file is /s0/backup.
With --root-names the names are in the root directory, whose resolution needs no request.
"""

import signal
import sys

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

DIRECTORY = "" if "--root-names" in sys.argv else "/s0"


def detect_bug():
    with Cluster() as cluster:
        session = cluster.start_batch()
        saved_id = session.require_success("create", path=f"{DIRECTORY}/result")["id"]
        session.require_success("create", path=f"{DIRECTORY}/new")
        cluster.inject_fault("stall-flush")
        first = session.require_success(
            "rename", path=f"{DIRECTORY}/result", to=f"{DIRECTORY}/backup", durability="async"
        )
        require(not first["saved"], "the first rename is not provisional")
        cluster.inject_fault("power-off --strategy lose-all")
        session.send_request("rename", path=f"{DIRECTORY}/new", to=f"{DIRECTORY}/result")
        require(session.read_reply(1) is None, "the second rename returned during the outage")
        session.process.send_signal(signal.SIGSTOP)
        cluster.inject_fault("power-on")
        cluster.run_command(f"fs create {DIRECTORY}/{'unrelated' if IS_CONTROL else 'backup'}")
        session.process.send_signal(signal.SIGCONT)
        second, fsync = session.read_reply(), session.execute_request("fsync")
        print(f"first rename: {first}\nsecond rename: {second}\nfsync: {fsync}")
        names = session.require_success("readdir", path=DIRECTORY + "/")["names"]
        ids = {name: session.require_success("stat", path=f"{DIRECTORY}/{name}")["id"] for name in names}
        print(f"saved file {saved_id}; entries: {ids}")
        return saved_id not in ids.values()


run_reproducer(detect_bug)
