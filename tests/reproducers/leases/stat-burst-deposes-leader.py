# Bug: HANG-123
# Expected failure: stats took .* the term went from
# Race: one iteration of the leader must outlast the election timeout, which depends on the CPU
# Seconds: 40
# Cores: 4
"""With the default leases, a few thousand `stat` calls depose a healthy leader, or fail.

There are 800 directories of 1,000 files, and no fault. Each of four `fs batch --concurrency 1024` reads three files in
each directory. The second miss in a directory asks for its listing, so one lookup makes the leader read 1,000 inodes.
The clients have one core and the servers the others.
Expected (limits.md, Leaders and Flow control): no election, and no refusal of a burst. With --control the clients have --no-leases.
"""

import collections
import json
import os
import random
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

DIRECTORY_COUNT, FILE_COUNT, CLIENT_COUNT, ROUND_COUNT = 800, 1000, 4, 3


def get_term(cluster):
    replicas = json.loads(cluster.run_command("cluster status --json", check=False).stdout)["shards"][0]["replicas"]
    return max(replica.get("term") or 0 for replica in replicas)


def run_batches(cluster, options, request_lists):
    """Returns the duration and the errors."""
    paths = [os.path.join(cluster.directory, f"batch-{index}") for index in range(len(request_lists))]
    for path, requests in zip(paths, request_lists):
        with open(path, "w") as file:
            file.writelines(json.dumps({"op": op, "path": name}) + "\n" for op, name in requests)
    start_time = time.monotonic()
    for process in [cluster.start_command(f"fs batch {options}", stdin=open(it), stdout=open(f"{it}.out", "w")) for it in paths]:
        process.wait()
    failures = (line for path in paths for line in open(f"{path}.out") if not line.startswith('{"ok":true'))
    return time.monotonic() - start_time, dict(collections.Counter(json.loads(line)["error"] for line in failures))


def detect_bug():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[1:])
    with Cluster(disk="file") as cluster:
        os.sched_setaffinity(0, cores[:1])
        directories = [f"/s0/d{index}" for index in range(DIRECTORY_COUNT)]
        creates = [("create", f"{directory}/f{index}") for directory in directories for index in range(FILE_COUNT)]
        for requests in [("mkdir", directory) for directory in directories], creates:
            require(not run_batches(cluster, "--no-leases --concurrency 256", [requests])[1], "the setup has failed")
        time.sleep(4)
        for _ in range(ROUND_COUNT):
            request_lists = [
                [("stat", f"{it}/f{index}") for index in range(3) for it in random.sample(directories, DIRECTORY_COUNT)]
                for _ in range(CLIENT_COUNT)
            ]
            old_term = get_term(cluster)
            duration_s, errors = run_batches(cluster, f"--concurrency 1024 {'--no-leases' * IS_CONTROL}", request_lists)
            term = get_term(cluster)
            print(f"{3 * DIRECTORY_COUNT * CLIENT_COUNT} stats took {duration_s:.1f} s; the term went from {old_term} to {term}; errors {errors}")
            if term != old_term or errors:
                return True
            time.sleep(1)
        return False


run_reproducer(detect_bug)
