# Bug: VERDICT-52
# Seconds: 10
# Cores: 1
"""`crash-test` on ext4 tore a sector of one O_DIRECT call, with one thread and no command between the parts.

The requests of this pwritev have 983,040, 3,584, 979,456, 978,944, 979,456 and 7,680 bytes. The second one begins at a
sector boundary, has under 64 KiB and ends inside a sector, so the server took it for the end of the write.
The buffer needs a transparent huge page. Expected: no `violation`. With --control the iovecs have whole sectors.
"""

import ctypes
import mmap
import os
import pathlib
import sys

FILE_BYTES, SECTOR_BYTES, HUGE_PAGE_BYTES = 8 << 20, 4096, 2 << 20
IS_CONTROL = "--control" in sys.argv


def write_file():
    buffer = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    buffer.madvise(mmap.MADV_HUGEPAGE)
    buffer.write(b"x" * len(buffer))
    view = memoryview(buffer)[-ctypes.addressof(ctypes.c_char.from_buffer(buffer)) % HUGE_PAGE_BYTES :]
    lengths = [8192] * 512 if IS_CONTROL else [11264] + [7680] * 510 + [4096]
    descriptor = os.open("data", os.O_WRONLY | os.O_DIRECT)
    assert sum(lengths) % SECTOR_BYTES == 0
    assert os.pwritev(descriptor, [view[:length] for length in lengths], 0) == sum(lengths)
    os.fdatasync(descriptor)


def shows_bug(_workspace):
    command = f"python3 {os.path.abspath(__file__)}"
    pathlib.Path("test.toml").write_text(
        f'filesystem = "ext4"\natomic_write_bytes = {SECTOR_BYTES}\n'
        f'setup = "head -c {FILE_BYTES} /dev/zero > data"\ncheck = "{command} check"\n'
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
