# Bug: LOSS-75
# Seconds: 25
# Cores: 1
"""Mount A holds an exclusive `flock`. `cluster resume --accept-data-loss` loses that lock, and mount B takes it.

Expected: B is refused, or the writes of A fail with `EIO` within a few seconds, as after an eviction. With
--control the shard restarts with all its disks, and B is refused.
"""

import fcntl
import os
import time

from mount_support import try_call
from reproducer import IS_CONTROL, run_reproducer
from suspected_helpers import Cluster, print_event

OBSERVATION_S = 12


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    os.mkdir("data")
    paths = [cluster.start_mount(name, f"--data-directory {os.path.abspath('data')}") / "file" for name in "ab"]
    paths[0].write_bytes(b"initial")
    cluster.stop_third_replica(0)
    first = os.open(paths[0], os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_EX)
    cluster.restart_shard(0) if IS_CONTROL else cluster.resume_from_third_replica(0)

    second = os.open(paths[1], os.O_RDWR)
    lock_error = try_call(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB)
    print_event(f"flock on mount B: {lock_error or 'granted'}")
    if lock_error:
        return False
    time.sleep(OBSERVATION_S)
    os.pwrite(second, b"BBBBBBB", 0)
    os.fsync(second)
    results = [try_call(os.pwrite, first, b"AAAAAAA", 0), try_call(os.fsync, first)]
    print_event(f"{OBSERVATION_S} s later, pwrite and fsync on mount A: {results}")
    os.posix_fadvise(second, 0, 0, os.POSIX_FADV_DONTNEED)
    content = os.pread(second, 7, 0)
    print_event(f"mount B wrote b'BBBBBBB' under its lock, and reads {content}")
    print_event(f"both mounts write under an exclusive lock: {results[0] == 7}")
    return results[0] == 7


run_reproducer(main)
