# Bug: HANG-55
# Seconds: 55
# Cores: 0.5
"""A periodic stat with a short timeout blocks the healthy stripes twice as long each time, while one stripe is down.

/d has stripes on shards 0 and 1, and shard 1 is paused. A health check runs `fs --timeout 1 stat /d` every 4.5 s.
Expected (S36): the outage blocks a create on stripe 0 for about 50 ms. With --control the check has a timeout of 4 s,
so the coordinator always has a reader and keeps probing.
"""

import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

PERIOD_S, CHECK_TIMEOUT_S, DURATION_S, MAX_LATENCY_S, SHARD_SHIFT = 4.5, 4 if IS_CONTROL else 1, 45, 1, 52


def detect_bug():
    with Cluster(shard_count=2, disk="file") as cluster:
        cluster.run_command("fs mkdir /d --shard 0 --stripes 2")
        session = cluster.start_batch()
        ids = {path: session.require_success("create", path=path)["id"] for path in (f"/d/f{i}" for i in range(20))}
        path = require([path for path, id in ids.items() if int(id) >> SHARD_SHIFT == 0], "stripe 0 is empty")[0]
        cluster.inject_fault("pause", shard=1)
        latencies_s, check_time = [], time.monotonic()
        deadline = check_time + DURATION_S
        while (start_time := time.monotonic()) < deadline:
            if start_time >= check_time:
                cluster.start_command(f"fs --timeout {CHECK_TIMEOUT_S} stat /d", stderr=subprocess.DEVNULL)
                check_time = start_time + PERIOD_S
            session.require_success("unlink", path=path)
            session.require_success("create", path=path)
            latencies_s.append(time.monotonic() - start_time)
            time.sleep(0.01)
        cluster.inject_fault("resume", shard=1)
        print("latencies above 40 ms:", [round(latency_s, 2) for latency_s in latencies_s if latency_s > 0.04])
        if blocked_count := sum(latency_s > MAX_LATENCY_S for latency_s in latencies_s):
            print(f"{blocked_count} creates on a healthy stripe were blocked for over {MAX_LATENCY_S} s")
        return blocked_count


run_reproducer(detect_bug)
