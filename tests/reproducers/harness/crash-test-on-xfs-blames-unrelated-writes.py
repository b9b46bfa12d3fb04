# Bug: VERDICT-14
# Race: two checks must mount their images at the same time
# Seconds: 25
# Cores: 2
"""On XFS, `crash-test` reports lost writes that have nothing to do with the failure.

Parallel checks mount images with one UUID, which XFS refuses. The reduction takes each refused mount for a failure,
cannot confirm it, and skips the remaining candidates. The check here reads only f1, so only the write to f1 may
remain.
With --control, the checks run one at a time.
"""

import pathlib

from harness_support import read_report, run_flushline, run_in_workspace
from reproducer import IS_CONTROL

TEST = """
filesystem = "xfs"
setup = "for i in $(seq 12); do head -c 4096 /dev/zero > f$i; done; yes | head -c 4096 > new"
workload = "for i in $(seq 12); do dd if=new of=f$i bs=4096 oflag=direct conv=notrunc status=none; done; echo done"
check = '! grep -q done "$FLUSHLINE_ACKNOWLEDGED" || cmp -s new f1'
"""


def shows_bug(workspace):
    pathlib.Path("test.toml").write_text(TEST)
    wrong_count = 0
    for index in range(8):
        result = run_flushline(
            "crash-test", "test.toml", "--states", 50, "--jobs", 1 if IS_CONTROL else 4, "--output", index
        )
        assert result.returncode == 1, result.stdout
        files = [write["files"] for write in read_report(str(index))["failure"]["lost_writes"]]
        print("lost writes:", files)
        wrong_count += files != [["f1"]]
    return wrong_count > 0


run_in_workspace(shows_bug)
