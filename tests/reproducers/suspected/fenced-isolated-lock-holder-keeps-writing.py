# Bug: LOSS-73
# Seconds: 40
# Cores: 1
"""A node holds an exclusive `flock`, and loses its link to the servers, but not to the data directory. The operator
fences it, which releases the lock at once. Another mount takes the lock, writes and syncs. The node writes again 5 s
later.

Expected: that write fails, or the lock is released only once the node has stopped. With --control the link
works. With --evict the operator uses `cluster evict`.
"""

import fcntl
import os
import re
import sys
import time

from mount_support import try_call
from reproducer import IS_CONTROL, require, run_reproducer, run_shell, wait_until
from suspected_helpers import Cluster, print_event

ISOLATED_GID = 4242


def main():
    cluster, option = Cluster(), f"--data-directory {os.path.abspath('data')}"
    cluster.run_command("cluster up --shards 1 --capacity-gib 1", is_quiet=True)
    cluster.run_command("cluster add-client worker worker-files", is_quiet=True)
    os.mkdir("data")
    new_path = cluster.start_mount("successor", option) / "file"
    old_path = (
        cluster.start_mount("worker", option, "worker-files", f"setpriv --regid {ISOLATED_GID} --clear-groups") / "file"
    )
    first = os.open(old_path, os.O_RDWR | os.O_CREAT)
    fcntl.flock(first, fcntl.LOCK_EX)
    os.pwrite(first, b"initial", 0)
    os.fsync(first)
    if not IS_CONTROL:
        run_shell(f"""nft add table inet isolation
            nft add chain inet isolation output '{{ type filter hook output priority 0; }}'
            nft add rule inet isolation output meta skgid {ISOLATED_GID} drop""")
    client_id = re.search(r"as client (\S+)", open("worker.log").read())[1]
    cluster.run_command(f"cluster evict --client {client_id}" if "--evict" in sys.argv else "cluster fence worker")

    second = os.open(new_path, os.O_RDWR)
    require(
        wait_until(lambda: not try_call(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB), 80, 0.2),
        "the node keeps its lock",
    )
    os.pwrite(second, b"correct", 0)
    os.fsync(second)
    time.sleep(5)
    print_event("pwrite by the former holder:", try_call(os.pwrite, first, b"fenced!", 0))
    os.posix_fadvise(second, 0, 0, os.POSIX_FADV_DONTNEED)
    content = os.pread(second, 7, 0)
    print_event(f"the new holder wrote b'correct' under its lock, and reads {content}")
    print_event(f"the fenced holder has overwritten the data of the new holder: {content != b'correct'}")
    return content != b"correct"


run_reproducer(main)
