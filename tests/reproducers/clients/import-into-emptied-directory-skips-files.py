# Bug: LOSS-14
# Race: the first import must be interrupted after it has stored its progress
# Seconds: 20
# Cores: 2
"""An import into an empty directory exits with 0 but leaves out files, if an interrupted import had used that
directory.

An import of a listing file is interrupted. The user removes what it had created, so that PATH is empty, and imports
again.
Expected (import.md): all entries of the listing exist, or the command fails or reports omissions.
With --control nothing is removed between the two attempts.
"""

import json
import os
import signal
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

DIRECTORY_COUNT, FILES_PER_DIRECTORY = 600, 1000


def detect_bug():
    with Cluster(1, disk="file") as cluster:
        listing_path = os.path.join(cluster.directory, "listing.jsonl")
        with open(listing_path, "w") as listing:
            for directory in range(DIRECTORY_COUNT):
                listing.write(f'{{"path":"d{directory}","kind":"directory"}}\n')
                listing.writelines(
                    f'{{"path":"d{directory}/f{index}","kind":"file"}}\n' for index in range(FILES_PER_DIRECTORY)
                )
        session = cluster.start_batch()
        first = cluster.start_command(
            ["import", listing_path, "/data"], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )
        # The import stores its progress once a second, so it is slowed down until it has done so.
        for _ in range(300):
            time.sleep(0.03)
            first.send_signal(signal.SIGSTOP)
            time.sleep(0.12)
            reply = session.execute_request("getxattr", path="/data", name="user.flushline.import")
            if reply["ok"] and json.loads(reply["value"])["saved_count"] > 0 or first.poll() is not None:
                break
            first.send_signal(signal.SIGCONT)
        first.kill()
        require(first.wait() != 0 and reply["ok"], "the first import was not interrupted")
        print("marker after the interruption:", json.loads(reply["value"])["saved_count"], "saved entries")
        time.sleep(2)
        if not IS_CONTROL:
            names = session.require_success("readdir", path="/data")["names"]
            cluster.run_command(["fs", "rm", "-r", *(f"/data/{name}" for name in names)])
            require(not session.require_success("readdir", path="/data")["names"], "/data is not empty")
        second = cluster.run_command(["import", listing_path, "/data"], check=False)
        print(f"second import: exit code {second.returncode}: {second.stdout.strip()}")
        file_count = sum(
            session.execute_request("stat", path=f"/data/d{index}").get("size", 0) for index in range(DIRECTORY_COUNT)
        )
        print(f"{file_count} of {DIRECTORY_COUNT * FILES_PER_DIRECTORY} files exist")
        return second.returncode == 0 and file_count != DIRECTORY_COUNT * FILES_PER_DIRECTORY


run_reproducer(detect_bug)
