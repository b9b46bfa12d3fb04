# Bug: VERDICT-52
# Expected failure: torn sectors at
# Race: a command of another thread must come between two parts
# Seconds: 15
# Cores: 1
"""`crash-test` on ext4 fails a correct program with two threads, because a sector of one O_DIRECT call is torn.

Each call is a pwrite of 4 MiB from a buffer that is aligned to 512 bytes. The block layer splits it inside a sector,
and a command of another thread comes between the parts. Expected: no `violation`. With --control the second thread writes nothing.
"""

import concurrent.futures
import mmap
import os
import pathlib
import sys

WRITE_BYTES, SLOT_BYTES, SECTOR_BYTES = 64 << 20, 4 << 20, 4096
IS_CONTROL = "--control" in sys.argv


def write_slots(descriptor, view, indexes):
    for index in indexes:
        assert os.pwrite(descriptor, view[512:], index * SLOT_BYTES) == SLOT_BYTES


def write_file():
    buffer = mmap.mmap(-1, SLOT_BYTES + 512, flags=mmap.MAP_PRIVATE)
    buffer.write(b"x" * len(buffer))
    descriptor, log = os.open("data", os.O_WRONLY | os.O_DIRECT), os.open("log", os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        writer = pool.submit(write_slots, descriptor, memoryview(buffer), range(WRITE_BYTES // SLOT_BYTES))
        while not IS_CONTROL and not writer.done():
            os.pwrite(log, memoryview(buffer)[:SECTOR_BYTES], 0)
        writer.result()
    os.fdatasync(descriptor)


def shows_bug(_workspace):
    command = f"python3 {os.path.abspath(__file__)}"
    pathlib.Path("test.toml").write_text(
        f'filesystem = "{"xfs" if "--xfs" in sys.argv else "ext4"}"\natomic_write_bytes = {SECTOR_BYTES}\n'
        f'setup = "head -c {WRITE_BYTES} /dev/zero > data"\ncheck = "{command} check"\n'
        f'workload = "{command} workload {" ".join(sys.argv[1:])}"\n'
    )
    result = run_flushline("crash-test", "test.toml", "--states", 30, "--output", "test")
    print(result.stdout[-1200:], "crash-test: exit code", result.returncode)
    assert result.returncode in (0, 1, 3)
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
