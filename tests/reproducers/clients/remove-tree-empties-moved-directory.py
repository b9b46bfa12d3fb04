# Bug: LOSS-6
# Race: the move must come before the command enters `keep`
# Seconds: 10
# Cores: 2
"""`fs rm -r` deletes the content of a directory that was moved out of the tree before the command entered it.

/s0/scratch has the directories `keep` and `tmp`. While `fs rm -r /s0/scratch` is busy in `tmp`, another client moves
`keep` to /s1/keep, lists it (all files are there), and creates a new file in it. All these calls return as saved.
Expected: nothing below /s1 is removed, as with rm(1). With --control the move precedes the command.
"""

import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

KEPT_COUNT, TEMPORARY_COUNT = 100, 100_000


def detect_bug():
    with Cluster(2, disk="file") as cluster:
        paths = [f"keep/f{index}" for index in range(KEPT_COUNT)] + [
            f"tmp/f{index}" for index in range(TEMPORARY_COUNT)
        ]
        cluster.import_records(({"path": path, "kind": "file"} for path in paths), "/s0/scratch")
        session = cluster.start_batch()
        if IS_CONTROL:
            session.require_success("rename", path="/s0/scratch/keep", to="/s1/keep")
        removal = cluster.start_command("fs rm -r /s0/scratch", stderr=subprocess.PIPE, text=True)

        def count_temporary_files():
            return session.require_success("stat", path="/s0/scratch/tmp")["size"]

        require(wait_until(lambda: count_temporary_files() < TEMPORARY_COUNT, 20, 0.001), "the removal did not start")
        if not IS_CONTROL:
            session.require_success("rename", path="/s0/scratch/keep", to="/s1/keep")
        session.require_success("create", path="/s1/keep/created-after-the-move")
        names_before = session.require_success("readdir", path="/s1/keep")["names"]
        require(len(names_before) == KEPT_COUNT + 1, "the removal entered `keep` before the move")
        print(f"after the move /s1/keep has {len(names_before)} files, and `tmp` still has {count_temporary_files()}")
        error = removal.communicate(timeout=120)[1]
        names_after = session.require_success("readdir", path="/s1/keep")["names"]
        print(f"`fs rm -r /s0/scratch` exited with {removal.returncode} {error.strip()}")
        print(f"/s1/keep now has {len(names_after)} files")
        return names_after != names_before


run_reproducer(detect_bug)
