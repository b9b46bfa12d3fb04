# Bug: VERDICT-53
# Expected failure: ^[1-9]\d* of 30 power losses tore a sector
# Race: `power-off` must arrive between two parts
# Seconds: 15
# Cores: 1
"""On `disk serve`, a plain `power-off` tears a sector of one O_DIRECT call on a loop device, with one writer and no other command.

The block layer splits the call inside a sector. `power-off` waits only for the end of the current loop command, and then
commits its partial sector. Expected: each sector is all old or all new. With --control the loop device has 4,096-byte blocks.
"""

import mmap
import os
import pathlib
import random
import subprocess
import time

from harness_support import run_in_workspace
from reproducer import BINARY, IS_CONTROL, run_shell, wait_until

SECTOR_BYTES, WRITE_BYTES = 4096, 1024 * 512


def write_until_error(device):
    buffer, descriptor = mmap.mmap(-1, SECTOR_BYTES), os.open(device, os.O_WRONLY | os.O_DIRECT)
    view = memoryview(buffer)
    try:
        for index in range(100000):
            buffer[:] = bytes([index % 255 + 1]) * SECTOR_BYTES
            os.pwritev(descriptor, [view] * 128 if IS_CONTROL else [view[:1024]] + [view[:512]] * 1022, 0)
    finally:
        os._exit(0)


def count_torn_sectors():
    control = pathlib.Path("served/control")
    run_shell("dd if=/dev/zero of=served/disk bs=1M count=1 conv=notrunc,fsync status=none")
    device = subprocess.check_output(["losetup", "-b", str(SECTOR_BYTES if IS_CONTROL else 512), "-f", "--show", "served/disk"], text=True).strip()
    try:
        pid = os.fork() or write_until_error(device)
        time.sleep(random.uniform(0.03, 0.06))
        control.write_text("power-off strategy=keep-all")
        os.waitpid(pid, 0)
    finally:
        run_shell(f"losetup -d {device}")
    control.write_text("power-on")
    data = pathlib.Path("served/disk").read_bytes()
    return sum(len(set(data[offset : offset + SECTOR_BYTES])) > 1 for offset in range(0, WRITE_BYTES, SECTOR_BYTES))


def shows_bug(workspace):
    os.mkdir("served")
    workspace.mount_tmpfs("run", 2000)
    options = ["--size-mib", 1, "--atomic-write-bytes", SECTOR_BYTES, "--output", "run"]
    server = workspace.start_process([BINARY, "disk", "serve", "served", *options], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    torn_count = sum(count_torn_sectors() for _ in range(30))
    server.terminate()
    print(f"{torn_count} of 30 power losses tore a sector; disk serve: exit code", server.wait(60))
    return torn_count > 0


run_in_workspace(shows_bug)
