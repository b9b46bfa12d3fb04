# Bug: OTHER-23
# Seconds: 60
# Cores: 0.5
"""If every flush takes 1 s, `replace-replica` fails on a healthy shard long before its `--timeout`, also when repeated.

The agent's limits for the two exclusions are fixed at 10 s and 5 s, and the leader includes the member again 0.5 s
after it proposed the first one, which is before that has been committed.
With --control a flush takes 0.1 s.
"""

import os
import subprocess

from operator_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

SLOW_FLUSH_SOURCE = r"""
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    struct stat marker;
    if (!stat(getenv("FLUSH_DELAY_FILE"), &marker)) usleep(marker.st_size * 1000);
    return syscall(SYS_fdatasync, fd);
}
"""


def test_replacement():
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "slow-flush.so", "-x", "c", "-"],
        input=SLOW_FLUSH_SOURCE,
        text=True,
        check=True,
    )
    os.environ.update(LD_PRELOAD=os.path.abspath("slow-flush.so"), FLUSH_DELAY_FILE=os.path.abspath("flush-delay"))
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1")
    with open("flush-delay", "w") as file:
        file.truncate(100 if IS_CONTROL else 1000)
    cluster.run_command("fs mkdir /saved")
    command = "cluster replace-replica --shard 0 --replica 1 --timeout 150"
    return all(cluster.run_command(command, check=False).returncode for _ in range(2))


run_reproducer(test_replacement)
