"""Interrupts writes that end inside a sector of a served disk. With --control they have whole sectors."""

import os
import pathlib

from reproducer import BINARY, IS_CONTROL, wait_until


def count_surviving_bytes(write, offset, length, options):
    descriptor = os.open("served/disk", os.O_WRONLY | os.O_DSYNC)
    pathlib.Path("served/control").write_text(f"power-off at=1 {options}")
    try:
        write(descriptor, b"x" * length, offset)
        raise AssertionError("the write was not interrupted")
    except OSError:
        os.close(descriptor)
    pathlib.Path("served/control").write_text("power-on")
    with open("served/disk", "rb") as disk:
        return os.pread(disk.fileno(), length, offset).count(b"x")


def is_last_sector_missing(workspace, write):
    """`write` takes the arguments of `os.pwrite`."""
    os.mkdir("served")
    options = ["--size-mib", 2, "--atomic-write-bytes", 4096, "--output", "run"]
    server = workspace.start_process([BINARY, "disk", "serve", "served", *options], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    offsets, is_state_missing = iter(range(0, 2 << 20, 8192)), False
    for length in [4096, 8192] if IS_CONTROL else [512, 5000]:
        requests = ["strategy=keep-all"] + [f"strategy=uniform seed={seed}" for seed in range(60)]
        counts = [count_surviving_bytes(write, next(offsets), length, request) for request in requests]
        print(f"record of {length} bytes: keep-all keeps {counts[0]}, uniform keeps {sorted(set(counts[1:]))}")
        is_state_missing |= length not in counts
    server.terminate()
    exit_code = server.wait(60)
    print("disk serve: exit code", exit_code)
    return is_state_missing and exit_code != 3
