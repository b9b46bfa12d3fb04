# Bug: VERDICT-47
# Seconds: 10
# Cores: 1
"""`crash-test` on ext4 or XFS (--xfs) tore a sector of `atomic_write_bytes`, and failed a correct program.

The workload overwrites whole sectors with one O_DIRECT pwritev of 255 iovecs. The loop device has 512-byte logical blocks
and 128 segments, so the block layer splits the call inside a 4,096-byte sector. Expected: each sector is all old or all new.
With --single-buffer it is one pwrite of 1 MiB from a buffer that is aligned to 512 bytes.
With --control each iovec is aligned to a page.
"""

import mmap
import os
import pathlib
import sys

WRITE_BYTES, SECTOR_BYTES = 1 << 20, 4096
IS_CONTROL = "--control" in sys.argv


def write_file():
    buffer = mmap.mmap(-1, WRITE_BYTES + 512, flags=mmap.MAP_PRIVATE)
    buffer.write(b"x" * len(buffer))
    descriptor = os.open("data", os.O_WRONLY | os.O_DIRECT)
    view = memoryview(buffer)
    if "--single-buffer" in sys.argv:
        vectors = [view[:WRITE_BYTES] if IS_CONTROL else view[512:]]
    else:
        vectors = [view[:SECTOR_BYTES]] * 255 if IS_CONTROL else [view[:1024]] + [view[:512]] * 254
    assert os.pwritev(descriptor, vectors, 0) == sum(map(len, vectors))
    os.fdatasync(descriptor)


def shows_bug(_workspace):
    command = f"python3 {os.path.abspath(__file__)}"
    pathlib.Path("test.toml").write_text(
        f'filesystem = "{"xfs" if "--xfs" in sys.argv else "ext4"}"\natomic_write_bytes = {SECTOR_BYTES}\n'
        f'setup = "head -c {WRITE_BYTES} /dev/zero > data"\ncheck = "{command} check"\n'
        f'workload = "{command} workload {" ".join(sys.argv[1:])}"\n'
    )
    result = run_flushline("crash-test", "test.toml", "--states", 60, "--output", "test")
    print(result.stdout[-1200:], "crash-test: exit code", result.returncode)
    assert result.returncode in ((0, 1) if IS_CONTROL else (0, 1, 3))
    return result.returncode == 1


if "workload" in sys.argv:
    write_file()
elif "check" in sys.argv:
    data = pathlib.Path("data").read_bytes()
    offsets = [offset for offset in range(0, len(data), SECTOR_BYTES) if data[offset] != data[offset + SECTOR_BYTES - 1]]
    sys.exit(f"torn sectors at {offsets}" if offsets else 0)
else:
    from harness_support import run_flushline, run_in_workspace

    run_in_workspace(shows_bug)
