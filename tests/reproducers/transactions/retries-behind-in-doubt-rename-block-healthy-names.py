# Bug: HANG-53
# Seconds: 40
# Cores: 0.5
"""One chmod or rmdir behind an in-doubt rename blocks the other names of its directory for ever longer.

/d has stripes on shards 0 and 1. One rename out of its stripe 1 is in doubt, because its deciding shard 3 is paused.
A chmod of /d then locks stripe 0 again after each wound, 100 ms longer each time. Expected (S31, S32, S36): the chmod
waits without locks, and calls on a file of stripe 0 need only their stripe. With --rmdir, /d is an ordinary non-empty
directory on shard 1, and the call is an rmdir. With --control the rename is in doubt too, but there is no such call.
"""

import sys
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

IS_RMDIR, DURATION_S, MAX_LATENCY_S, SHARD_SHIFT = "--rmdir" in sys.argv, 28, 1, 52


def create_files(session, directory):
    """Returns the paths of 40 new files of `directory` by shard."""
    paths = {}
    for index in range(40):
        path = f"{directory}/file{index}"
        paths.setdefault(int(session.require_success("create", path=path)["id"]) >> SHARD_SHIFT, []).append(path)
    return paths


def detect_bug():
    with Cluster(shard_count=4, disk="file") as cluster:
        mover, owner, worker = (cluster.start_batch() for _ in range(3))
        cluster.run_command("fs mkdir /d --shard 1" if IS_RMDIR else "fs mkdir /d --shard 0 --stripes 2")
        cluster.run_command("fs mkdir /e --shard 2 --stripes 2")
        sources, targets = create_files(mover, "/d"), create_files(mover, "/e")
        # The access counts must decay, so that the highest shard decides.
        time.sleep(3)
        cluster.inject_fault("drop vote --count 100000", shard=1)
        mover.send_request("rename", path=sources[1][0], to=targets[3][0])
        is_in_doubt = wait_until(lambda: "#" in cluster.run_command("cluster status", check=False).stdout, 5)
        require(is_in_doubt, "the rename is not in doubt")
        cluster.inject_fault("pause", shard=3)
        cluster.inject_fault("restore-network", shard=1)
        time.sleep(1)
        if not IS_CONTROL:
            owner.send_request("rmdir", path="/d") if IS_RMDIR else owner.send_request("setattr", path="/d", mode="775")
        latencies_s, deadline = [], time.monotonic() + DURATION_S
        while (start_time := time.monotonic()) < deadline:
            worker.require_success("setattr", path=sources[min(sources)][1], mode="600")
            latencies_s.append(time.monotonic() - start_time)
        cluster.inject_fault("resume", shard=3)
        print(f"{len(latencies_s)} calls in {DURATION_S} s; the slowest took {max(latencies_s):.2f} s")
        if blocked_count := sum(latency_s > MAX_LATENCY_S for latency_s in latencies_s):
            print(f"{blocked_count} calls on a healthy name were blocked for over {MAX_LATENCY_S} s")
        return blocked_count


run_reproducer(detect_bug)
