# Bug: WRONG-10
# Seconds: 5
# Cores: 1
"""Entries that an import adds to a striped directory do not change its ctime.

The importer's clock is 5 s behind. While it runs, another client creates one file in the directory, on another
stripe than the imported names. With --control, the directory is not striped.
"""

import json
import os
import subprocess
import time

from history_support import run_command, run_test
from reproducer import BINARY, IS_CONTROL

CLOCK_SOURCE = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= 5;
    return result;
}
"""


def wait_for_size(path, size):
    for _ in range(200):
        result = run_command(f"fs stat {path}", check=False)
        if result.returncode == 0 and (attributes := json.loads(result.stdout))["size"] == size:
            return attributes
        time.sleep(0.02)
    raise TimeoutError(f"{path} did not reach the size {size}")


def test_ctime():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "clock.so", "-x", "c", "-"], input=CLOCK_SOURCE, text=True, check=True
    )
    run_command("fs mkdir /probe --stripes 2")
    names = {}
    for name in "abcdefgh":
        run_command(f"fs create /probe/{name}")
        names[wait_for_size(f"/probe/{name}", 0)["shard"]] = name
    importer = subprocess.Popen(
        [BINARY, "import", "-", "/tree"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        text=True,
        bufsize=1,
        env={**os.environ, "LD_PRELOAD": os.path.abspath("clock.so")},
    )
    print(json.dumps({"path": "d", "kind": "directory", "stripes": 1 if IS_CONTROL else 2}), file=importer.stdin)
    for index in range(5000):
        print(json.dumps({"path": f"filler{index}", "kind": "file"}), file=importer.stdin)
    wait_for_size("/tree/d", 0)
    run_command(f"fs create /tree/d/{names[0]}")
    before = wait_for_size("/tree/d", 1)
    importer.communicate(json.dumps({"path": f"d/{names[1]}", "kind": "file"}) + "\n")
    after = wait_for_size("/tree/d", 2)
    for attributes in (before, after):
        print(" ", {key: attributes[key] for key in ("size", "mtime_ns", "ctime_ns")})
    is_unchanged = before["ctime_ns"] == after["ctime_ns"]
    print(f"the ctime is unchanged: {is_unchanged}")
    return is_unchanged


run_test(test_ctime, "--shards 2")
