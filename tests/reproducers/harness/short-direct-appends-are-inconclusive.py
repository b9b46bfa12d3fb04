# Bug: VERDICT-54
# Expected failure: crash-test: exit code 3
# Seconds: 10
# Cores: 1
"""`crash-test` on ext4 exits with 3 for aligned O_DIRECT calls: one of 64 KiB, and then adjacent ones of 512 bytes.

No write is split, and no write of 64 KiB ends inside a sector. With --buggy the check rejects the state after the first short call.
Expected: exit code 0, or 1 with --buggy. With --control the first call has 60 KiB.
"""

import mmap
import os
import pathlib
import sys

IS_CONTROL, IS_BUGGY = "--control" in sys.argv, "--buggy" in sys.argv
LONG_BYTES = (60 if IS_CONTROL else 64) << 10

if "write" in sys.argv:
    view = memoryview(mmap.mmap(-1, LONG_BYTES))
    view[:] = b"x" * LONG_BYTES
    descriptor = os.open("data", os.O_WRONLY | os.O_DIRECT)
    for length in LONG_BYTES, 512, 512:
        os.write(descriptor, view[:length])
    os.fsync(descriptor)
    sys.exit()
if "check" in sys.argv:
    sys.exit(IS_BUGGY and pathlib.Path("data").read_bytes()[LONG_BYTES:].count(b"x") == 512)

from harness_support import run_flushline, run_in_workspace


def shows_bug(workspace):
    command = f"{sys.executable} {os.path.abspath(__file__)} {' '.join(sys.argv[1:])}"
    pathlib.Path("test.toml").write_text(f"""filesystem = "ext4"\nsize_mib = 64
setup = "dd if=/dev/zero of=data bs=1M count=1 status=none"\nworkload = "{command} write"\ncheck = "{command} check"\n""")
    result = run_flushline("crash-test", "test.toml", "--states", 60, "--jobs", 1, "--output", "out")
    print("crash-test: exit code", result.returncode, result.stdout[-700:])
    return result.returncode != int(IS_BUGGY)


run_in_workspace(shows_bug)
