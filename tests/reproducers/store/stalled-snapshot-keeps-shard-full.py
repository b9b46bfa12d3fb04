# Bug: HANG-1
# Race: the snapshot must not fit, which depends on the progress of compaction
# Seconds: 80
# Cores: 1
"""A follower that has no space for its snapshot must not keep the leader from freeing space.

The host filesystem fills while one follower is down, until the shard refuses growth with ENOSPC. The follower
returns and needs a snapshot, which does not fit. The leader keeps that snapshot pinned and compacts nothing, so
removing files frees no space. With --control the follower stays down.
"""

import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, create_files, mount_tmpfs, print_event, start_cluster


def main():
    with mount_tmpfs(640) as mountpoint, start_cluster("--shards 1 --allow-faults", mountpoint) as cluster:
        session = Session(cluster, 20)
        cluster.inject_fault("kill", 2)
        file_count, errors = 0, []
        while not errors and file_count < 40000:
            errors = create_files(session, range(file_count, file_count + 100))
            file_count += 100
            time.sleep(0.02)
        assert "ENOSPC" in errors, f"expected ENOSPC, got {set(errors)}"
        print_event(f"ENOSPC after {file_count} files")
        time.sleep(3)
        if not IS_CONTROL:
            cluster.inject_fault("power-on", 2)
        time.sleep(5)
        replies = session.execute_requests([{"op": "unlink", "path": f"/f{index}"} for index in range(file_count)])
        errors = {reply.get("error") for reply in replies} - {None, "ENOENT"}
        print_event(
            "removed every file; errors:",
            errors,
            "; names left:",
            session.execute_request("readdir", path="/").get("names"),
        )
        time.sleep(30)
        new_count = 0
        while new_count < file_count // 4 and wait_until(
            lambda: set(create_files(session, range(new_count, new_count + 50))) <= {"EEXIST"}, 30, 1
        ):
            new_count += 50
        print_event(f"{new_count} files fit after the removal of {file_count}")
        is_writable = new_count >= file_count // 4
        print(cluster.format_status())
        return 0 if is_writable and not errors else 1


run_reproducer(main)
