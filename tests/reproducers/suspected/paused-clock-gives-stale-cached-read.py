# Bug: WRONG-97
# Seconds: 12
# Cores: 1
"""A client with a cached file is paused for 5 s, and its clocks do not count that time. Another client unlinks the file
meanwhile.

The clock shim is only a model of a virtual machine that its host pauses: SIGSTOP, and an offset on all the client's
clocks. It needs x86-64. Expected: the client's next `stat` gives `ENOENT`. With --control the clocks
count the pause.
"""

import mmap
import os
import pathlib
import signal
import struct
import subprocess
import time

from reproducer import IS_CONTROL, require, run_reproducer
from suspected_helpers import Cluster, print_event

# The client calls the vDSO directly, so the shim redirects this process's copy of that function.
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *offset_s;
static int read_shifted_clock(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    time->tv_sec -= *offset_s;
    return result;
}
__attribute__((constructor)) static void install_shim(void) {
    offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY), 0);
    void *function = dlsym(dlopen("linux-vdso.so.1", RTLD_NOW | RTLD_NOLOAD), "__vdso_clock_gettime");
    void *target = read_shifted_clock;
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    memcpy(jump + 2, &target, 8);
    if (pwrite(open("/proc/self/mem", O_RDWR), jump, 12, (off_t)function) != 12) _exit(99);
}
"""
PAUSE_S = 5


def main():
    if "hypervisor" not in pathlib.Path("/proc/cpuinfo").read_text().split():
        print("SKIPPED: needs a virtual machine")
        return False
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", "shim.so", "-x", "c", "-"], input=SHIM_SOURCE, text=True, check=True
    )
    with open("offset", "w+b") as file:
        file.truncate(8)
        offset = mmap.mmap(file.fileno(), 8)
    cluster = Cluster()
    cluster.run_command("cluster up --shards 1 --replicas 1 --capacity-gib 1 --allow-faults", is_quiet=True)
    # A paused machine receives no recall, but a stopped process would find it in its socket.
    cluster.inject_fault("drop lease-recall --count 1000000", 0, 0)
    cluster.run_command("fs create /file")
    time.sleep(2.5)
    session = cluster.start_session(
        environment={"LD_PRELOAD": os.path.abspath("shim.so"), "CLOCK_OFFSET_FILE": "offset"}
    )
    time.sleep(0.5)
    require(session.process.poll() is None, "the shim could not be installed")
    is_stale = is_stale_after_pause(cluster, session, offset)
    print_event(f"the paused client gives a stale answer: {is_stale}")
    return is_stale


def is_stale_after_pause(cluster, session, offset):
    path = "/file"
    for _ in range(3):
        session.require_success("stat", path=path)
        # A grant can follow its reply.
        time.sleep(0.1)
    session.process.send_signal(signal.SIGSTOP)
    end_time = time.monotonic() + PAUSE_S + 0.05
    cluster.run_command(f"fs rm {path}")
    session.send_request("stat", path=path)
    time.sleep(end_time - time.monotonic())
    offset[:] = struct.pack("q", 0 if IS_CONTROL else PAUSE_S)
    session.process.send_signal(signal.SIGCONT)
    reply = session.read_reply()
    print_event(f"a stat that began after the unlink had returned gives {reply.get('error', 'the file')}")
    return reply["ok"]


os.environ.pop("FLUSHLINE_TRUST_CLOCK", None)
run_reproducer(main)
