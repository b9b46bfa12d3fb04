# Bug: WRONG-15
# Race: a stat must overlap the rmdir
# Seconds: 10
# Cores: 2
"""On the only mount, `cd ..` out of a directory that this mount has removed fails with ESTALE.

A process enters a directory, removes it, and changes to `..`. Another process on the same mount only calls stat on
that path. docs/spec/client.md allows ESTALE only if another client removed the directory. No fault is injected.
--control: the other process calls stat on a different path.
"""

import collections
import os

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

ROUND_COUNT = 300


def poll_path(path):
    for _ in range(1_000_000):
        try_call(os.stat, path)


def main():
    with Cluster(shard_count=3) as cluster:
        mount, results = cluster.start_mount(), collections.Counter()
        path = f"{mount}/s0/d"
        cluster.start_child(lambda: poll_path(f"{mount}/s0/other" if IS_CONTROL else path))
        for _ in range(ROUND_COUNT):
            os.mkdir(path)
            os.chdir(path)
            os.rmdir(path)
            results[try_call(os.chdir, "..") and try_call(os.chdir, "..") or "ok"] += 1
        print(f'results of chdir(".."), with one repetition after an error: {dict(results)}')
        return int(results["ok"] != ROUND_COUNT)


run_reproducer(main)
