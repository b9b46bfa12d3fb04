# Bug: VERDICT-66
# Seconds: 5
# Cores: 1
"""`crash-test` passes an unsafe program that ends a colour with `tput sgr0`, whose ESC ( B stays in the acknowledgement.

Trigger: a control sequence that does not begin with ESC [, such as terminfo's `sgr0` for xterm.
Expected: `violation`. In the control, the colour ends with ESC [ m alone.
"""

import os

from harness_helpers import run_test_file
from reproducer import IS_CONTROL, require, run_reproducer

RESET_COMMAND = r"printf '\033[m'" if IS_CONTROL else "tput -T xterm sgr0"
TEST = f"""
filesystem = "ext4"
size_mib = 64
setup = "echo old > file"
workload = '''echo new > next && mv next file && echo "$(tput -T xterm setaf 2)done$({RESET_COMMAND})" '''
check = '! grep -qx done "$FLUSHLINE_ACKNOWLEDGED" || grep -q new file'
"""


def shows_bug():
    os.chmod(".", 0o755)
    verdict = run_test_file("crash-test", "colour", TEST, "--states", 50)["verdict"]
    require(verdict in ("pass", "violation"), f"the verdict is {verdict}")
    if verdict == "pass":
        print("false pass with a coloured acknowledgement")
    return verdict == "pass"


run_reproducer(shows_bug)
