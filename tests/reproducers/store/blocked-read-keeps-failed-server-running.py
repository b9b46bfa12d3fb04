# Bug: HANG-62
# Seconds: 10
# Cores: 0.5
"""A flush of a disk file fails while one of its reads is blocked, as on a failing drive.

Expected: the server exits, so that it can be restarted. With --control no read blocks.
"""

import os
import pathlib
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, wait_until
from store_support import Session, print_event, start_cluster

FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_active(const char *variable) {
    char name[16];
    pthread_getname_np(pthread_self(), name, sizeof name);
    return !strncmp(name, "disk-", 5) && !access(getenv(variable), F_OK);
}
ssize_t pread64(int fd, void *buffer, size_t length, off_t offset) {
    if (is_active("BLOCK_READS")) {
        unlink(getenv("BLOCK_READS"));
        for (;;) pause();
    }
    return syscall(SYS_pread64, fd, buffer, length, offset);
}
int fdatasync(int fd) {
    if (!is_active("FAIL_FLUSH")) return syscall(SYS_fdatasync, fd);
    unlink(getenv("FAIL_FLUSH"));
    return errno = EIO, -1;
}
"""


def is_running(pid):
    try:
        return "(zombie)" not in pathlib.Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


def main():
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "faults.so", "-x", "c", "-"], input=FAULT_SOURCE, text=True, check=True)
    library, block_marker, fail_marker = (pathlib.Path(name).absolute() for name in ("faults.so", "block", "fail"))
    os.environ.update(LD_PRELOAD=str(library), BLOCK_READS=str(block_marker), FAIL_FLUSH=str(fail_marker))
    with start_cluster("--shards 1 --replicas 1 --capacity-gib 1") as cluster:
        session = Session(cluster)
        session.require_success("create", path="/first")
        commands = {path.parent.name: path.read_bytes() for path in pathlib.Path("/proc").glob("[0-9]*/cmdline")}
        (pid,) = (pid for pid, command in commands.items() if b"\0server\0" in command)
        if not IS_CONTROL:
            block_marker.touch()
            with subprocess.Popen([BINARY, "fsck", "--cluster", cluster.directory]) as verification:
                is_blocked = wait_until(lambda: not block_marker.exists(), 40)
                verification.kill()
            require(is_blocked, "the server has read nothing")
        fail_marker.touch()
        session.send_request("create", path="/second")
        require(wait_until(lambda: not fail_marker.exists(), 20), "the server has flushed nothing")
        has_exited = wait_until(lambda: not is_running(pid), 20)
        print_event("the server has exited" if has_exited else "the server still runs")
        return not has_exited


run_reproducer(main)
