# Bug: VERDICT-66
# Seconds: 5
# Cores: 1
"""`crash-test` passes an unsafe program that acknowledges on standard error, if the check uses `test -s`.

Only an open of FLUSHLINE_ACKNOWLEDGED counts as reading it.
Trigger: the check only asks for the size of that file.
Expected: `inconclusive`. In the control, the check uses `grep`.
"""

import os

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

TEST = f"""
filesystem = "ext4"
size_mib = 64
setup = "echo old > file"
workload = "echo new > next && mv next file && echo done >&2"
check = '! {"grep -q ." if IS_CONTROL else "test -s"} "$FLUSHLINE_ACKNOWLEDGED" || grep -q new file'
"""


def shows_bug():
    os.chmod(".", 0o755)
    verdict = run_test_file("crash-test", "size", TEST, "--states", 50)["verdict"]
    require(verdict in ("pass", "inconclusive"), f"the verdict is {verdict}")
    if verdict == "pass":
        print("false pass without an acknowledgement")
    return verdict == "pass"


run_reproducer(shows_bug)
