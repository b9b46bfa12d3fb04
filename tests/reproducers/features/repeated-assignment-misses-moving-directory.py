# Bug: WRONG-104
# Seconds: 60
# Cores: 2
"""`quota set --project` is ended by Ctrl-C and repeated, while a job moves its directory.

The control does not interrupt the first command.
Expected: every inode counts.
"""

import json
import signal
import threading

from features_helpers import Cluster
from reproducer import IS_CONTROL, run_reproducer, wait_until

ATTEMPT_COUNT, FILLER_COUNT, LARGE_FILE_COUNT = 100, 40, 600


def move_directory(session, paths, stop):
    while not stop.is_set():
        if session.execute_request("rename", path=paths[0], to=paths[1])["ok"]:
            paths.reverse()


def detect_bug():
    with Cluster(1) as cluster:
        session = cluster.start_batch("--no-leases")
        for attempt in range(15 if IS_CONTROL else ATTEMPT_COUNT):
            top = f"/s0/{attempt}"
            names = ["active/job", "waiting", *(f"data{index}" for index in range(FILLER_COUNT))]
            listing = [{"path": name, "kind": "directory"} for name in names]
            listing += [{"path": f"big/{index}", "kind": "file"} for index in range(LARGE_FILE_COUNT)]
            cluster.run_command(f"import - {top}", input="".join(json.dumps(record) + "\n" for record in listing))
            inode_count, paths, stop = len(listing) + 3, [f"{top}/active/job", f"{top}/waiting/job"], threading.Event()
            command = f"quota set --project {top} --inodes {inode_count}"
            if not IS_CONTROL:
                process = cluster.start_command(command)
                wait_until(lambda: session.execute_request("getxattr", path=f"{top}/big/3", name="system.project")["ok"], 20, 0)
                process.send_signal(signal.SIGINT)
                process.wait()
            thread = threading.Thread(target=move_directory, args=(session, paths, stop))
            thread.start()
            cluster.run_command(command)
            stop.set()
            thread.join()
            if (usage := cluster.get_quota(f"--project {top}")["inodes"]) != inode_count:
                created_count = sum(session.execute_request("create", path=f"{paths[0]}/{index}")["ok"] for index in range(100))
                print(f"attempt {attempt}: `quota set` succeeded, but counts {usage} of {inode_count} inodes. "
                      f"{created_count} of 100 further creates succeeded in {paths[0]}")
                return True
        return False


run_reproducer(detect_bug)
