# Bug: LOSS-78
# Expected failure: the next holder wrote b'new holder', and the file has b'\\x00
# Seconds: 25
# Cores: 0.5
"""A holder's mount has checked its lock, and stalls for 20 s as it enters `fallocate` on the object. Meanwhile it is
evicted, and another mount takes the lock, writes and syncs.

Expected: the file keeps the next holder's contents. With --control the stall takes 1 s.
"""

from data_helpers import start_data_mounts, write_file
from lock_support import delay_fallocate, has_lost_new_contents, open_locked, punch_hole, write_as_next_holder
from reproducer import IS_CONTROL, run_reproducer


def main():
    with start_data_mounts() as (cluster, (first, second)):
        path = f"{second}/s0/file"
        write_file(path, b"old holder")
        with delay_fallocate(first, 1 if IS_CONTROL else 20) as wait_for_stall:
            cluster.start_child(lambda: punch_hole(open_locked(f"{first}/s0/file")))
            wait_for_stall()
            cluster.run_command(f"cluster evict --client {first.get_client_id()}")
            write_as_next_holder(path, path)
        return has_lost_new_contents(path)


run_reproducer(main)
