# Bug: HANG-1
# Race: the snapshot must not fit, which depends on the progress of compaction
# Seconds: 90
# Cores: 0.5
"""A follower that has no space for its snapshot must not stop the other two replicas.

A follower is down while the shard grows to 120 MB, and another program then fills the host filesystem. The follower
returns and needs a snapshot, which does not fit. The leader keeps that snapshot pinned and compacts nothing, so
chmod calls, which add no data, fill its reserve and its log. Every mutation then times out, removals too.
With --control the follower stays down.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import Session, create_files, fill_filesystem, mount_tmpfs, print_event, start_cluster

FILE_COUNT = 8000


def main():
    with mount_tmpfs(800) as mountpoint, start_cluster("--shards 1 --allow-faults", mountpoint) as cluster:
        session = Session(cluster, 30)
        cluster.inject_fault("kill", 2)
        assert not create_files(session, range(FILE_COUNT)), "the creation of the files failed"
        time.sleep(3)
        fill_filesystem(mountpoint)
        if not IS_CONTROL:
            cluster.inject_fault("power-on", 2)
        time.sleep(5)
        for start in range(0, 2 * FILE_COUNT, 50):
            requests = [
                {"op": "setattr", "path": f"/f{index % FILE_COUNT}", "mode": "600"}
                for index in range(start, start + 50)
            ]
            errors = {reply.get("error") for reply in session.execute_requests(requests)} - {None, "ENOSPC"}
            if errors:
                break
        print_event(f"{start + 50} chmod calls; errors: {errors}")
        reply = Session(cluster, 45).execute_request("unlink", path="/f0")
        print_event("unlink with a timeout of 45 s:", reply)
        print(cluster.format_status())
        return 0 if reply["ok"] else 1


run_reproducer(main)
