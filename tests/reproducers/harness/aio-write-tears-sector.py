# Bug: VERDICT-46
# Race: the writer must submit its next AIO write between two FUSE requests of the previous one
# Seconds: 30
# Cores: 2
"""AIO writes of whole sectors left a torn sector on `disk serve`, and made `crash-test` fail a correct program.

Each write has 1 MiB from a buffer that is aligned to 512 bytes, so the kernel splits it inside its last 4,096-byte sector.
No writes overlap. Expected: each sector is all old or all new. With --control each write ends before the next is submitted.
"""

import mmap
import os
import pathlib
import random
import sys

from aio_support import write_batch

WRITE_BYTES, WRITE_COUNT, SECTOR_BYTES = 1 << 20, 16, 4096
IS_CONTROL = "--control" in sys.argv


def write_disk(path, byte):
    buffer = mmap.mmap(-1, WRITE_BYTES + 512)
    buffer.write(bytes([byte]) * len(buffer))
    writes = [(memoryview(buffer)[512:], index * WRITE_BYTES) for index in range(WRITE_COUNT)]
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT)
    for batch in [[write] for write in writes] if IS_CONTROL else [writes]:
        write_batch(descriptor, batch, interval_s=random.choice([0.00002, 0.0001, 0.0005]))
    os.close(descriptor)


def list_torn_offsets(path):
    data = pathlib.Path(path).read_bytes()
    return [offset for offset in range(0, len(data), SECTOR_BYTES) if data[offset] != data[offset + SECTOR_BYTES - 1]]


def shows_bug(workspace):
    os.mkdir("served")
    options = ["--size-mib", WRITE_COUNT, "--atomic-write-bytes", SECTOR_BYTES, "--output", "run"]
    server = workspace.start_process([BINARY, "disk", "serve", "served", *options], "serve.log")
    assert wait_until(lambda: os.path.exists("served/disk"), 60)
    torn_offsets = []
    for seed in range(1, 21):
        write_disk("served/disk", seed)
        for request in [f"power-off strategy=uniform seed={seed}", "power-on"]:
            pathlib.Path("served/control").write_text(request)
        torn_offsets = list_torn_offsets("served/disk")
        if torn_offsets:
            break
    server.terminate()
    print(f"disk serve: torn sectors at {torn_offsets} after {seed} power losses; exit code {server.wait(60)}")
    command = f"python3 {os.path.abspath(__file__)}"
    pathlib.Path("test.toml").write_text(
        f'filesystem = "raw"\nsize_mib = {WRITE_COUNT}\ncheck = "{command} check"\n'
        f'workload = "{command} workload{" --control" * IS_CONTROL}"\n'
    )
    for attempt in range(5):
        result = run_flushline("crash-test", "test.toml", "--states", 20, "--output", f"test{attempt}")
        if result.returncode:
            break
    print(result.stdout[-1200:], "crash-test: exit code", result.returncode)
    return bool(torn_offsets) or result.returncode == 1


if "workload" in sys.argv:
    write_disk("disk", 1)
elif "check" in sys.argv:
    offsets = list_torn_offsets("disk")
    sys.exit(f"torn sectors at {offsets}" if offsets else 0)
else:
    from harness_support import run_flushline, run_in_workspace
    from reproducer import BINARY, wait_until

    run_in_workspace(shows_bug)
