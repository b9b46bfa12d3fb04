# Bug: VERDICT-45
# Seconds: 5
# Cores: 0.5
"""On Linux 6.15 or later, `disk serve` joined two AIO writes of one io_submit that meet inside a sector, and exited with 0.

Expected: a power loss can leave the state between them, or `disk serve` exits with 3.
With --control each write has its own io_submit, and ends before the next.
"""

import mmap
import os
import pathlib

from aio_support import write_batch
from harness_support import run_in_workspace
from reproducer import BINARY, IS_CONTROL, wait_until


def count_surviving_blocks(seed):
    descriptor, offset = os.open("served/disk", os.O_WRONLY | os.O_DIRECT), 4096 * seed
    block = mmap.mmap(-1, 512)
    block.write(b"x" * 512)
    writes = [(block, offset), (block, offset + 512)]
    for batch in [writes[:1], writes[1:]] if IS_CONTROL else [writes]:
        write_batch(descriptor, batch)
    for request in [f"power-off strategy=uniform seed={seed}", "power-on"]:
        pathlib.Path("served/control").write_text(request)
    os.close(descriptor)
    with open("served/disk", "rb") as disk:
        return os.pread(disk.fileno(), 4096, offset).count(b"x") // 512


def shows_bug(workspace):
    os.mkdir("served")
    options = ["--size-mib", 1, "--atomic-write-bytes", 4096, "--output", "run"]
    server = workspace.start_process([BINARY, "disk", "serve", "served", *options], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    counts = [count_surviving_blocks(seed) for seed in range(24)]
    server.terminate()
    exit_code = server.wait(60)
    print(f"surviving blocks: {counts}; disk serve: exit code {exit_code}")
    # A third of the states should have one block. The server sometimes wins the race with the second write.
    return counts.count(1) < 3 and exit_code != 3


run_in_workspace(shows_bug)
