# Bug: HANG-122
# Seconds: 30
# Cores: 1
"""A process that uses its cache is not refused on an overloaded shard, so its calls wait for up to 10 s.

`cluster limit-job` gives a job 200 requests per second, a capacity that does not depend on the CPU. One process of
that job starts 350 calls per second for 12 s. Another of its threads reads a cached path, so the process renews its
leases once per second. A renewal belongs to the job `internal`, passes the queue, and gets the grant of an idle leader.
The client takes each such reply for the start of a new burst, which raises the limit of its backlog.
Expected (limits.md, Refusals; fairness.md, Limiting a job): a refusal once the backlog has grown by one second of results
plus 64, so the median latency is about 1 s. With --control no thread reads the cached path.
"""

import collections
import errno
import os
import threading
import time

import flushline

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

LIMIT_PER_S, CALLS_PER_S, DURATION_S, MAX_MEDIAN_S = 200, 350, 12, 2.5


def detect_bug():
    with Cluster(disk="file") as cluster:
        cluster.run_command("fs create /s0/cached /s0/written")
        cluster.run_command(f"cluster limit-job busy {LIMIT_PER_S}")
        time.sleep(2.5)
        os.environ["SLURM_JOB_ID"] = "busy"
        client = flushline.Client(cluster.cluster_directory)
        inode_id, results, end_time = client.stat("/s0/written").id, [], time.monotonic() + DURATION_S + 1

        def read_cached_path():
            while time.monotonic() < end_time:
                try:
                    client.stat("/s0/cached")
                except OSError:
                    pass
                time.sleep(0.05)

        def change_mtime(index):
            start_time, result = time.monotonic(), "ok"
            try:
                client.setattr(inode_id, mtime_ns=index)
            except OSError as error:
                result = errno.errorcode[error.errno]
            results.append((time.monotonic() - start_time, result))

        if not IS_CONTROL:
            threading.Thread(target=read_cached_path, daemon=True).start()
        time.sleep(1)
        threading.stack_size(256 << 10)
        threads, start_time = [], time.monotonic()
        for index in range(CALLS_PER_S * DURATION_S):
            time.sleep(max(0, start_time + index / CALLS_PER_S - time.monotonic()))
            threads.append(threading.Thread(target=change_mtime, args=(index,), daemon=True))
            threads[-1].start()
        require(time.monotonic() - start_time < 1.2 * DURATION_S, "the calls started too slowly")
        for thread in threads:
            thread.join()
        latencies_s = sorted(latency_s for latency_s, _ in results)
        median_s, counts = latencies_s[len(results) // 2], collections.Counter(result for _, result in results)
        print(f"the median call took {median_s:.1f} s, and the slowest {latencies_s[-1]:.1f} s; results {dict(counts)}")
        return median_s >= MAX_MEDIAN_S


run_reproducer(detect_bug)
