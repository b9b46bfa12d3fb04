# Bug: CRASH-2
# Seconds: 40
# Cores: 0.5
"""A full host filesystem stops no process, and the shard serves reads and removals.

Another program fills the filesystem that holds the cluster directory. Leader changes then write log lines. Once the
last block of its log file is full, a server panics at its next line, and again at every restart, until the shard
serves nothing.
With --control the filesystem is not filled.
"""

import time

from reproducer import IS_CONTROL, run_reproducer
from store_support import START_TIME, Session, fill_filesystem, mount_tmpfs, print_event, start_cluster


def main():
    with mount_tmpfs(400) as mountpoint, start_cluster("--shards 1", mountpoint) as cluster:
        cluster.run_command("fs touch /saved")
        time.sleep(1)
        if not IS_CONTROL:
            fill_filesystem(mountpoint)
        transfer_count, exits = 0, {}
        while transfer_count < 90 and len(exits) < 2 and time.monotonic() - START_TIME < 100:
            transfer_count += 1
            if transfer_count % 3 not in exits:
                cluster.run_command(
                    f"cluster transfer-leader --shard 0 --replica {transfer_count % 3} --timeout 2", False
                )
            time.sleep(0.15)
            exits = {
                replica["index"]: replica["last_exit"]
                for replica in cluster.get_status()["replicas"]
                if replica.get("last_exit")
            }
        print_event(f"exits after {transfer_count} leader changes:", exits)
        session = Session(cluster, 15)
        replies = [session.execute_request(op, path="/saved") for op in ("stat", "unlink")]
        print_event("stat and unlink:", replies)
        print(cluster.format_status())
        if not IS_CONTROL:
            (mountpoint / "filler").unlink()
        return int(bool(exits) or not all(reply["ok"] for reply in replies))


run_reproducer(main)
