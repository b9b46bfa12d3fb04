# Bug: HANG-27
# Expected failure: the chmod gave ETIMEDOUT
# Race: the time changes must overlap until the chmod's deadline
# Seconds: 40
# Cores: 0.5
"""A chmod of a striped directory times out behind a stream of time changes, if one stripe has slow disks.

Every flush of shard 1 takes 0.5 s, and jobs set the directory's mtime 20 times a second.
Expected (stripes.md): no writer starves, so the chmod succeeds within the default 30 s. With --control nobody sets the mtime.
"""

import json
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer

CALLS_PER_S, DURATION_S = 20, 36
CALL_COUNT = CALLS_PER_S * DURATION_S


def detect_bug():
    with Cluster(shard_count=3, disk="file") as cluster:
        cluster.run_command("fs mkdir /striped --shard 0 --stripes 3")
        jobs, other = cluster.start_batch("--concurrency 1024"), cluster.start_batch()
        # Distinct paths let `fs batch` overlap the calls.
        links = [{"op": "symlink", "path": f"/link{index}", "target": "/striped"} for index in range(CALL_COUNT)]
        assert all(reply["ok"] for reply in jobs.execute_requests(links)), "a symlink failed"
        for replica in json.loads(cluster.run_command("cluster status --json").stdout)["shards"][1]["replicas"]:
            injection = "-e trace=fdatasync -e inject=fdatasync:delay_exit=500000"
            command = f"strace -f -o /dev/null {injection} -p {replica['pid']}"
            cluster.processes.append(subprocess.Popen(command.split(), stderr=subprocess.PIPE))
            require(b"attached" in cluster.processes[-1].stderr.readline(), "strace did not attach")
        reply, start_time = None, None
        for index in range(CALL_COUNT):
            if not IS_CONTROL:
                jobs.send_request("setattr", path=f"/link{index}", mtime_ns=index)
            time.sleep(1 / CALLS_PER_S)
            if index == 3 * CALLS_PER_S:
                start_time = time.monotonic()
                other.send_request("setattr", path="/striped", mode="700")
            if reply := other.read_reply(0):
                break
        reply = reply or other.read_reply()
        print(f"after {time.monotonic() - start_time:.1f} s the chmod gave {reply.get('error', 'success')}")
        return not reply["ok"]


run_reproducer(detect_bug)
