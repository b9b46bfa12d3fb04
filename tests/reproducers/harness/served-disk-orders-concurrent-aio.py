# Bug: VERDICT-48
# Seconds: 2
# Cores: 0.5
"""`disk serve` completed an AIO write inside io_submit, so a flush that did not wait for the write still covered it.

Expected: a power loss that loses all pending writes loses this one in at least one of 20 attempts. With --control there is no flush.
"""

import mmap
import os
import pathlib

from aio_support import write_batch
from harness_support import run_in_workspace
from reproducer import BINARY, IS_CONTROL, wait_until


def does_write_survive(offset):
    descriptor, block = os.open("served/disk", os.O_WRONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
    block.write(b"x" * 4096)
    write_batch(descriptor, [(block, offset)], before_wait=None if IS_CONTROL else lambda: os.fdatasync(descriptor))
    for request in ["power-off strategy=lose-all", "power-on"]:
        pathlib.Path("served/control").write_text(request)
    os.close(descriptor)
    return pathlib.Path("served/disk").read_bytes()[offset] != 0


def shows_bug(workspace):
    os.mkdir("served")
    workspace.start_process([BINARY, "disk", "serve", "served", "--size-mib", 1, "--output", "run"], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    has_survived = all(does_write_survive(4096 * attempt) for attempt in range(20))
    print("the write survived every attempt" if has_survived else "a write was lost")
    return has_survived


run_in_workspace(shows_bug)
