# Bug: VERDICT-22
# Expected failure: the disk could not be mounted
# Race: a state must tear the superblock
# Seconds: 10
# Cores: 2
"""With an atomic unit of 512 bytes, `crash-test` leaves ext4 images that do not mount, although the check accepts anything.

The superblock has 1 KiB and is overwritten in place. So no real file system confirms the model with that unit.
Expected: every image mounts. With --control the unit is 4 KiB.
"""

import pathlib

from harness_support import run_flushline
from reproducer import IS_CONTROL, require, run_reproducer

TEST = f"""
filesystem = "ext4"
size_mib = 32
atomic_write_bytes = {4096 if IS_CONTROL else 512}
workload = "for i in $(seq 60); do mkdir d$i; echo x > d$i/f; mv d$i e$i; sync; done"
check = "true"
"""


def shows_bug():
    pathlib.Path("test.toml").write_text(TEST)
    result = run_flushline("crash-test", "test.toml", "--states", 300, "--jobs", 2, "--output", "output")
    print(result.stdout)
    require(result.returncode in (0, 1), f"exit code {result.returncode}")
    return result.returncode == 1


run_reproducer(shows_bug)
