# Bug: HANG-23
# Seconds: 30
# Cores: 0.5
"""A rebuild over a lossless link of 6 Mbit/s repeats its chunks while they are still in the link's queue.

All packets share the link. Expected: a snapshot of 10 MiB takes less than 2.5 times that, with the
status queries and the copies before the first response. With --control the link has 1 Gbit/s.
"""

import re
import subprocess
import time

from reproducer import IS_CONTROL, run_reproducer, wait_until
from store_support import Session, create_files, start_cluster

FILE_COUNT, VALUE_BYTES = 700, 15_000


def count_shaped_bytes():
    output = subprocess.check_output(["tc", "-s", "qdisc", "show", "dev", "lo"], text=True)
    return int(re.findall(r"Sent (\d+)", output)[0])


def main():
    with start_cluster("--shards 1 --capacity-gib 1 --allow-faults") as cluster:
        session = Session(cluster)
        assert not create_files(session, range(FILE_COUNT), VALUE_BYTES), "the creation of the files failed"
        follower = (cluster.get_status()["leader"] + 1) % 3
        cluster.inject_fault("kill", follower)
        path = cluster.get_disk_path(follower)
        size = path.stat().st_size
        with open(path, "wb") as file:
            file.truncate(size)
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        rate = "1gbit" if IS_CONTROL else "6mbit"
        subprocess.run(f"tc qdisc add dev lo root tbf rate {rate} burst 32k latency 50ms".split(), check=True)
        start_time = time.monotonic()
        cluster.inject_fault("power-on", follower)
        is_healthy = wait_until(cluster.is_healthy, 120, 1)
        ratio = count_shaped_bytes() / (FILE_COUNT * VALUE_BYTES)
        print(f"healthy: {is_healthy} after {time.monotonic() - start_time:.0f} s; bytes per byte stored: {ratio:.1f}")
        assert ratio >= 1, "the follower got no snapshot"
        return not is_healthy or ratio >= 2.5


run_reproducer(main)
