# Bug: OTHER-92
# Expected failure: an unrelated stat waited
# Race: the page faults of the new table take over 0.4 s
# Seconds: 100
# Cores: 4
"""While `du` walks millions of files, the whole mount stops each time that the number of visited inodes has doubled.

Another process calls `stat` on one cached file of the same mount. No call of it may take longer than MAX_LATENCY_S. The
mount keeps each inode that the kernel has cached in one hash table, and rehashes that under the lock of its state.

The control makes as many calls, but on one twentieth of the files.
"""

import os
import subprocess
import time

from reproducer import IS_CONTROL, run_reproducer
from size_helpers import Cluster

TREE_COUNT, DIRECTORIES_PER_TREE, FILES_PER_DIRECTORY = 20, int(os.environ.get("DIRECTORIES_PER_TREE", "95")), 1000
WALKER_COUNT = 4
MAX_LATENCY_S = 0.4


def read_memory_mib(process, field):
    with open(f"/proc/{process.pid}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith(field))


def shows_bug():
    with Cluster(options="--capacity-gib 4 --replicas 1") as cluster:
        lines = (
            f'{{"path":"{tree}/{directory}/{file}","kind":"file"}}\n'
            for tree in range(TREE_COUNT)
            for directory in range(DIRECTORIES_PER_TREE)
            for file in range(FILES_PER_DIRECTORY)
        )
        cluster.run_command("import - /trees", input="".join(lines))
        cluster.run_command("fs create /s0/file")
        time.sleep(2.5)
        mount = cluster.start_mount()
        trees = "\n".join(f"{mount}/trees/{0 if IS_CONTROL else tree}" for tree in range(TREE_COUNT))
        command = f"xargs -n 1 -P {WALKER_COUNT} du -s".split()
        walkers = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        walkers.stdin.write(trees)
        walkers.stdin.close()
        max_latency_s, start = 0, time.monotonic()
        while walkers.poll() is None:
            call_time = time.monotonic()
            os.stat(f"{mount}/s0/file")
            latency_s = time.monotonic() - call_time
            max_latency_s = max(max_latency_s, latency_s)
            if latency_s > 0.1:
                resident_mib = read_memory_mib(cluster.mounts[mount], "VmRSS")
                print(f"after {call_time - start:.0f} s: stat took {latency_s:.2f} s; the mount has {resident_mib} MiB")
            time.sleep(0.01)
        assert walkers.returncode == 0, f"xargs exited with {walkers.returncode}"
        print(f"the mount's peak was {read_memory_mib(cluster.mounts[mount], 'VmHWM')} MiB")
        if max_latency_s > MAX_LATENCY_S:
            print(f"an unrelated stat waited for {max_latency_s:.2f} s")
        return max_latency_s > MAX_LATENCY_S


run_reproducer(shows_bug)
