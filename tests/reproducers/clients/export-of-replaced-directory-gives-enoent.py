# Bug: WRONG-41
# Race: a rename must replace PATH between the export's lookup and its getattr
# Seconds: 10
# Cores: 1
"""`export PATH` fails with ENOENT while another client replaces PATH, which always exists, by renames.

--control: the command is `fs ls`.
"""

import threading

from clients_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

COMMAND_COUNT = 200


def main():
    with Cluster(3, disk="file") as cluster:
        cluster.run_command("fs mkdir /s0/current")
        session, stop_event = cluster.start_batch(), threading.Event()

        def replace_directory():
            while not stop_event.is_set():
                session.require_success("mkdir", path="/s1/next", shard=2)
                session.require_success("rename", path="/s1/next", to="/s0/current")

        thread = threading.Thread(target=replace_directory)
        thread.start()
        command = "fs ls /s0/current" if IS_CONTROL else "export /s0/current"
        results = [cluster.run_command(command, check=False) for _ in range(COMMAND_COUNT)]
        stop_event.set()
        thread.join()
        failures = [result.stderr.strip() for result in results if result.returncode]
        print(f"{len(failures)} of {COMMAND_COUNT} commands failed", *failures[:1])
        return bool(failures)


run_reproducer(main)
