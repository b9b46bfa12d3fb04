# Bug: SECURITY-36
# Seconds: 5
# Cores: 1
"""uid 2000 calls `report_size` through the Python library on a file of uid 1000 with mode 0600.

Expected: the report is refused, as a `setattr` of the size is. With --control uid 2000 sends no report.
"""

import os
import shutil

import flushline

from mount_support import set_user, try_call
from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

OWNER = {"uid": 1000, "gid": 1000, "groups": []}
BYTE_LIMIT = 1 << 30


def call_as_other_user():
    flushline.Client("cluster").close()  # Loads the library while the process may still read it.
    set_user(2000)
    with flushline.Client("client-files") as client:
        print_event("setattr of the size by uid 2000:", try_call(client.setattr, "/home/file", size=BYTE_LIMIT))
        if not IS_CONTROL:
            for truncation_count in (0, 1):
                result = try_call(client.report_size, "/home/file", BYTE_LIMIT, 0, truncation_count, 5)
                print_event("report_size by uid 2000:", result)


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1", is_quiet=True)
    cluster.run_command("cluster add-client worker client-files", is_quiet=True)
    for path in ["client-files", *(f"client-files/{name}" for name in os.listdir("client-files"))]:
        shutil.chown(path, 2000)
    cluster.run_command(f"quota set --user 1000 --bytes {BYTE_LIMIT}")
    cluster.run_batch(
        [
            {"op": "mkdir", "path": "/home"},
            {"op": "setattr", "path": "/home", "uid": 1000},
            {"op": "create", "path": "/home/file", "mode": "600", "caller": OWNER},
            {"op": "create", "path": "/home/other", "mode": "600", "caller": OWNER},
        ]
    )
    if (pid := os.fork()) == 0:
        try:
            call_as_other_user()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(pid, 0)[1] == 0, "the calls of uid 2000 were not made"
    requests = [
        {"op": "stat", "path": "/home/file"},
        {"op": "setattr", "path": "/home/other", "size": 1, "caller": OWNER},
    ]
    attributes, extension = cluster.run_batch(requests, check=False)
    print_event(f"size {attributes['size']}, mtime_ns {attributes['mtime_ns']}; extension: {extension.get('error')}")
    print_event(f"uid 2000 has changed a file that it may not write: {int(attributes['size']) != 0}")
    return int(attributes["size"]) != 0


run_reproducer(main)
