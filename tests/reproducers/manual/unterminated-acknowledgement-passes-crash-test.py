# Bug: VERDICT-66
# Seconds: 5
# Cores: 1
"""The unsafe workload of docs/manual/crash-test.md prints its acknowledgement without a final newline, and exits with 0.

`printf`, `curl` and many clients print a reply in that way. Expected: any exit code but 0, such as `violation` because
the last line counts, or a refusal that names the unterminated output. The control prints the newline.
"""

import pathlib
import subprocess

from reproducer import BINARY, IS_CONTROL, run_reproducer


def shows_bug():
    print_command = "echo" if IS_CONTROL else "printf"
    pathlib.Path("replace.toml").write_text(f"""filesystem = "ext4"
size_mib = 32
setup = "echo old > file"
workload = "echo new > next && mv next file && {print_command} done"
check = '! grep -q done "$FLUSHLINE_ACKNOWLEDGED" || grep -q new file'
""")
    exit_code = subprocess.run([BINARY, *["crash-test", "replace.toml", "--output", "run", "--states", "60", "--jobs", "2"]]).returncode
    assert exit_code != 4, "the machine cannot run a crash test"
    if exit_code == 0:
        print("the unsafe workload passes")
    return exit_code == 0


run_reproducer(shows_bug)
