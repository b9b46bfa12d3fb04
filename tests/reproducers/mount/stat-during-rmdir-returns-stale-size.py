# Bug: WRONG-8
# Race: a stat must overlap the rmdir
# Seconds: 45
# Cores: 1
"""A mount sees a striped directory with one entry. Another client unlinks the entry, and later removes the directory.

Expected: a stat that begins after the unlink has returned gives size 0 or an error.
With --control, the directory is not removed.
"""

import os
import random
import time

from clients_support import BatchSession
from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(shard_count=3, disk="file") as cluster:
        mount, session = cluster.start_mount(), BatchSession(cluster.cluster_directory, "")
        stale_count, round_count, deadline = 0, 0, time.monotonic() + 40
        while time.monotonic() < deadline and stale_count < 10:
            path = f"/d{round_count}"
            round_count += 1
            session.require_success("mkdir", path=path, stripes=3)
            session.require_success("create", path=f"{path}/f")
            assert os.stat(f"{mount}{path}").st_size == 1, "the directory does not have one entry"
            session.require_success("unlink", path=f"{path}/f")
            session.send_request("stat" if IS_CONTROL else "rmdir", path=path)
            time.sleep(random.random() * 0.002)
            size = try_call(lambda: os.stat(f"{mount}{path}").st_size)
            stale_count += isinstance(size, int) and size != 0
            assert session.read_reply()["ok"], "the last request of the round failed"
        print(f"{stale_count} of {round_count} stats returned the size from before a completed unlink")
        return stale_count > 0


run_reproducer(main)
