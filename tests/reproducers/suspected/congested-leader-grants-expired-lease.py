# Bug: WRONG-100
# Race: the first request of a session must miss the leader's block cache, and no second copy may follow it
# Seconds: 45
# Cores: 4
"""A leader has 49,152 waiters and a small block cache. A node's mount is evicted, idles for 3 s in its new session, and
sets a file's times. Another client then changes the file's mode while recalls are lost, and the mount calls `fstat`.

Expected: `fstat` has the new mode. With --control the leader has no waiters.
"""

import os
import pathlib
import random
import re
import threading
import time

import flushline

from mount_support import try_call
from reproducer import IS_CONTROL, require, run_reproducer, wait_until
from suspected_helpers import Cluster, print_event

CALLER = {"uid": 1000, "gid": 1000, "groups": []}
CONGESTION_WAITER_COUNT, COLD_FILE_COUNT, ATTEMPT_COUNT, CACHE_BYTES = 49152, 30000, 4, 65536


def count_waiters(cluster):
    return cluster.get_shards()[0]["replicas"][0]["waiter_count"]


def start_waiting_creates(cluster):
    """Each create is over the quota, and so waits for a recall of the allowance of shard 1, which is down."""
    for number in range(64):
        session = cluster.start_session("--concurrency 1024 --timeout 300")
        requests = [{"op": "create", "path": f"/load/{number}-{index}", "caller": CALLER} for index in range(1000)]
        threading.Thread(target=session.execute_requests, args=(requests,), daemon=True).start()


def create_files(cluster, directory, count):
    requests = [
        {"op": "create", "path": f"{directory}/{index}", "xattrs": [["user.a", "x" * 200]]} for index in range(count)
    ]
    return [int(reply["id"]) for reply in cluster.run_batch(requests, "--concurrency 512 --no-leases")]


def read_client_id(mountpoint):
    return re.findall(r"(?:as client |new session client=c?)(\d+)", open(f"{mountpoint}.log").read())[-1]


def main():
    cluster = Cluster()
    cluster.run_command("cluster up --shards 2 --replicas 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    cluster.run_command("cluster add-client worker worker-files", is_quiet=True)
    cluster.run_batch(
        [{"op": "mkdir", "path": path, "mode": "777", "shard": 0} for path in ("/load", "/cold", "/files")]
    )
    file_ids, cold_ids = create_files(cluster, "/files", ATTEMPT_COUNT), create_files(cluster, "/cold", COLD_FILE_COUNT)
    cluster.run_command("quota set --user 1000 --inodes 0")
    time.sleep(4)
    cluster.run_command("cluster down", is_quiet=True)
    path = pathlib.Path("cluster/deployment.toml")
    path.write_text(re.sub(r"cache_bytes = \d+", f"cache_bytes = {CACHE_BYTES}", path.read_text()))
    cluster.run_command("cluster up --allow-faults", is_quiet=True)
    other = flushline.Client("cluster", uses_leases=False)
    # The collector's session gives the process a recent LSN, without which the shard would ask for a second copy.
    os.mkdir("data")
    mountpoint = cluster.start_mount("mount", f"--data-directory {os.path.abspath('data')} --timeout 2", "worker-files")
    descriptors = [os.open(mountpoint / "files" / str(index), os.O_PATH) for index in range(ATTEMPT_COUNT)]
    cluster.inject_fault("kill", 1, 0)
    if not IS_CONTROL:
        start_waiting_creates(cluster)
        is_congested = wait_until(lambda: count_waiters(cluster) >= CONGESTION_WAITER_COUNT, 40, 0.5)
        require(is_congested, f"the leader has only {count_waiters(cluster)} waiters")

    stale_count = 0
    for file_id, descriptor in zip(file_ids, descriptors):
        client_id = read_client_id(mountpoint)
        cluster.run_command(f"cluster evict --client {client_id} --timeout 1", False, is_quiet=True)
        # Either this call or one of the mount's own finds the eviction.
        try_call(os.listxattr, f"/proc/self/fd/{descriptor}")
        require(read_client_id(mountpoint) != client_id, "the mount was not evicted")
        time.sleep(4)
        cluster.inject_fault("drop lease-recall --count 1000000", 0, 0)
        for cold_id in random.sample(cold_ids, 300):
            other.stat(cold_id)
        os.utime(f"/proc/self/fd/{descriptor}", (5, 5))
        start_time = time.monotonic()
        other.setattr(file_id, mode=0o600)
        duration_s, mode = time.monotonic() - start_time, os.fstat(descriptor).st_mode & 0o777
        print_event(f"{count_waiters(cluster)} waiters; chmod 600 took {duration_s:.2f} s; fstat gives {mode:o}")
        stale_count += mode != 0o600
        cluster.inject_fault("restore-network", 0, 0)
    print_event(f"{stale_count} stale reads")
    return stale_count > 0


run_reproducer(main)
