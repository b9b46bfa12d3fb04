# Bug: VERDICT-29
# Seconds: 2
# Cores: 0.5
"""In a PID namespace, `disk serve` joined two writes of a loop device that meet inside a sector, and exited with 0.

Expected: a power loss can leave the state between them, or `disk serve` exits with 3.
With --control the script writes to the file itself, and that state must occur.
"""

import mmap
import os
import pathlib
import subprocess

from harness_support import run_in_workspace
from reproducer import BINARY, IS_CONTROL, run_shell, wait_until

BLOCK_BYTES = 512
CRASH_COUNT = 24


def count_surviving_blocks(seed):
    """Writes two blocks of the sector `seed`, each with its own call, and cuts the power."""
    path, offset = "served/disk", 4096 * seed
    if not IS_CONTROL:
        path = subprocess.check_output(["losetup", "--find", "--show", path], text=True).strip()
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    if not IS_CONTROL:
        # This takes effect at the last close.
        run_shell(f"losetup --detach {path}")
    block = mmap.mmap(-1, BLOCK_BYTES)
    block.write(b"x" * BLOCK_BYTES)
    for index in range(2):
        os.pwrite(descriptor, block, offset + index * BLOCK_BYTES)
    for request in [f"power-off strategy=uniform seed={seed}", "power-on"]:
        pathlib.Path("served/control").write_text(request)
    os.close(descriptor)
    with open("served/disk", "rb") as disk:
        return os.pread(disk.fileno(), 4096, offset).count(b"x") // BLOCK_BYTES


def shows_bug(workspace):
    os.mkdir("served")
    options = ["--size-mib", 1, "--atomic-write-bytes", 4096, "--output", "run"]
    server = workspace.start_process([BINARY, "disk", "serve", "served", *options], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    counts = {count_surviving_blocks(seed) for seed in range(CRASH_COUNT)}
    server.terminate()
    exit_code = server.wait(60)
    print(f"surviving blocks: {sorted(counts)}; disk serve: exit code {exit_code}")
    assert {0, 2} <= counts
    assert not IS_CONTROL or 1 in counts
    return exit_code != (0 if 1 in counts else 3)


run_in_workspace(shows_bug)
