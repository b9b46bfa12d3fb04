# Bug: LOSS-83
# Seconds: 20
# Cores: 1
"""The shipped purge.py deletes files on a shard that is low on space, where a rename would fail.

/scratch has two stripes and 40 old files, and shard 1 is low on space. The control leaves the shard its space.
Expected (semantics.md, Full disks: removals never fail with ENOSPC; manual/repair.md: "remove files"): the purge removes all 40.
"""

import os
import subprocess
import sys

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

FILE_COUNT = 40
PURGE_PATH = f"{os.environ['REPRODUCER_SOURCE']}/python/examples/purge.py"


def fill_shard(cluster, session):
    cluster.inject_fault("fill-host", shard=1)
    for batch in range(100):
        requests = [
            {"op": "symlink", "path": f"/s1/filler{batch}-{index}", "target": "x" * 4000} for index in range(500)
        ]
        if any(reply.get("error") == "ENOSPC" for reply in session.execute_requests(requests)):
            return True
    return False


def detect_bug():
    with Cluster(shard_count=2) as cluster:
        session = cluster.start_batch("--concurrency 64 --no-leases")
        session.require_success("mkdir", path="/scratch", stripes=2)
        for index in range(FILE_COUNT):
            session.require_success("create", path=f"/scratch/{index}")
        if not IS_CONTROL:
            require(fill_shard(cluster, session), "shard 1 is not full")
        environment = {**os.environ, "FLUSHLINE_CLUSTER": cluster.cluster_directory}
        result = subprocess.run(
            [sys.executable, PURGE_PATH, "/scratch", "--days", "0"], env=environment, capture_output=True, text=True
        )
        names = cluster.run_command("fs ls /scratch").stdout.split()
        print(
            f"purge.py exited with {result.returncode} and left {len(names)} of {FILE_COUNT} old files:",
            result.stderr.strip().split("\n")[-1],
        )
        return result.returncode or names


run_reproducer(detect_bug)
