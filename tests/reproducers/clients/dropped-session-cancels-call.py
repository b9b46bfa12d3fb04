# Bug: OTHER-20
# Race: the session must be dropped before its request is sent
# Seconds: 5
# Cores: 1
"""Dropping the future of a started call by id, and then its session, cancels the call while the client still runs.

Expected (client.md, Rust: dropping a future does not cancel its operation): the file is created.
With --control the sessions are kept.
"""

import subprocess

from clients_support import Cluster
from reproducer import IS_CONTROL, build_library_command, run_reproducer


def detect_bug():
    with Cluster(disk="file") as cluster:
        mode = "keep" if IS_CONTROL else "drop"
        subprocess.run(build_library_command("drop_sessions", cluster.cluster_directory, mode), check=True)
        file_count = len(cluster.run_command("fs ls /s0").stdout.split())
        print(f"{file_count} of 10 files exist")
        return file_count != 10


run_reproducer(detect_bug)
