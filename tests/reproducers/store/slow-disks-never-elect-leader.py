# Bug: HANG-67
# Seconds: 30
# Cores: 0.5
"""If every flush takes 0.75 s, a shard that serves elects no successor once its leader has crashed.

The candidate and then the voter each wait for a flush and for the watermark, which outlasts the longest election timeout.
Expected: the two remaining replicas serve within 120 s. With --control a flush takes 0.3 s.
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


def main():
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow-flush.so", "-x", "c", "-"], input=SLOW_FLUSH_SOURCE, text=True, check=True)
    os.environ.update(LD_PRELOAD=os.path.abspath("slow-flush.so"), FLUSH_DELAY_FILE=os.path.abspath("flush-delay"))
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --capacity-gib 1 --allow-faults")
    with open("flush-delay", "w") as file:
        file.truncate(300 if IS_CONTROL else 750)
    cluster.run_command("fs mkdir /before")
    cluster.run_command("fault kill --shard 0 --replica leader")
    exit_code = cluster.run_command("fs --timeout 120 mkdir /after", check=False).returncode
    cluster.run_command("cluster status", check=False)
    return exit_code != 0


run_reproducer(main)
