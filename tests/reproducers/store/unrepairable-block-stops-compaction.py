# Bug: HANG-4
# Race: the damaged run must be large, which depends on the progress of compaction
# Seconds: 130
# Cores: 1
"""One block without a good copy blocks only the requests that need it, and can be given up.

A sole replica is 55% full, and the block of one file is damaged. Its run can no longer be compacted, so chmod calls
on other files, which add no data, fill the disk and then the log. Removals then time out, and so does
`discard-damage`, which waits for a checkpoint that does not fit. With --control no block is damaged.
"""

import time

from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, create_files, damage_marker, print_event, start_cluster

FILE_COUNT = 34000


def main():
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster, 20)
        assert not create_files(session, range(FILE_COUNT)), "the creation of the files failed"
        require(
            wait_until(lambda: cluster.get_status()["replicas"][0]["compaction_backlog_bytes"] == 0, 40),
            "the shard is not idle",
        )
        time.sleep(3)
        cluster.inject_fault("kill", 0)
        if not IS_CONTROL:
            damage_marker(cluster.get_disk_path(0), b"marker-0000005-")
        cluster.inject_fault("power-on", 0)
        call_count, errors, deadline = 0, set(), time.monotonic() + 60
        while call_count < 4 * FILE_COUNT and not errors - {"ENOSPC"} and time.monotonic() < deadline:
            indexes = [10 + index % (FILE_COUNT - 10) for index in range(call_count, call_count + 50)]
            replies = session.execute_requests(
                [{"op": "setattr", "path": f"/f{index}", "mode": "600"} for index in indexes]
            )
            errors |= {reply["error"] for reply in replies if not reply["ok"]}
            call_count += 50
        print_event(f"{call_count} chmod calls on intact files; errors: {errors}")
        removal_errors = set()
        for start in range(1000, FILE_COUNT, 50):
            replies = session.execute_requests(
                [{"op": "unlink", "path": f"/f{index}"} for index in range(start, start + 50)]
            )
            removal_errors = {reply["error"] for reply in replies if not reply["ok"]}
            if removal_errors:
                break
        print_event(f"removals up to /f{start + 49}; errors: {removal_errors}")
        is_writable = wait_until(lambda: session.execute_request("create", path="/new")["ok"], 20, 1)
        print_event("a create succeeds:", is_writable)
        print(cluster.format_status())
        result = cluster.run_command("cluster discard-damage --shard 0 --accept-data-loss --timeout 20", False)
        print_event("discard-damage exited with", result.returncode, result.stdout, result.stderr)
        print(cluster.format_status())
        return int(bool(removal_errors) or not is_writable or result.returncode != 0)


run_reproducer(main)
