# Bug: WRONG-10
# Seconds: 5
# Cores: 1
"""A create in a striped directory changes neither its ctime nor its mtime, if client clocks differ.

One client creates the directory. A second, whose clock is 5 s behind, creates a file. A third, whose clock is 10
minutes behind, creates another file on the same stripe. The latest ctime of all stripes then falls by 1 ns, and the
change count rises by 1.
With --control, the directory is not striped.
"""

import json
import os
import subprocess

from history_support import run_command, run_test
from reproducer import BINARY, IS_CONTROL

CLOCK_SOURCE = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec -= atoi(getenv("LAG_S"));
    return result;
}
"""


def get_attributes(path):
    return json.loads(run_command(f"fs stat {path}").stdout)


def create_file(path, lag_s):
    subprocess.run(
        [BINARY, "fs", "create", path],
        check=True,
        env={**os.environ, "LD_PRELOAD": os.path.abspath("clock.so"), "LAG_S": str(lag_s)},
    )
    attributes = get_attributes("/d")
    print(f"  after create {path}:", {key: attributes[key] for key in ("size", "mtime_ns", "ctime_ns")})
    return attributes["ctime_ns"]


def test_ctime():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "clock.so", "-x", "c", "-"], input=CLOCK_SOURCE, text=True, check=True
    )
    run_command("fs mkdir /probe --stripes 2")
    for name in "abc":
        run_command(f"fs create /probe/{name}")
    names = max(
        ([name for name in "abc" if get_attributes(f"/probe/{name}")["shard"] == shard] for shard in (0, 1)), key=len
    )
    run_command(f"fs mkdir /d --stripes {1 if IS_CONTROL else 2}")
    is_unchanged = create_file(f"/d/{names[0]}", 5) == create_file(f"/d/{names[1]}", 600)
    print(f"the ctime is unchanged: {is_unchanged}")
    return is_unchanged


run_test(test_ctime, "--shards 2")
