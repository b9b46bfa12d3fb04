# Bug: VERDICT-60
# Seconds: 5
# Cores: 1
"""Without root, the files of the workload in /run/user/UID survive the reboot of `crash-test`, without a warning.

Trigger: a correct program skips its rollback while its marker in XDG_RUNTIME_DIR shows that the machine has not rebooted.
Expected: no `violation`. In the control, the marker is in /run/lock. The user gets a private /dev/fuse, as in tests/crash_test.rs.
"""

import os
import pathlib
import subprocess

from reproducer import BINARY, IS_CONTROL, require, run_reproducer, run_shell

TEST = """
filesystem = "raw"
size_mib = 1
workload = '''touch $XDG_RUNTIME_DIR/marker; printf a | dd of=disk conv=notrunc; echo written'''
check = '''! grep -q written "$FLUSHLINE_ACKNOWLEDGED" || [ ! -e $XDG_RUNTIME_DIR/marker ] || grep -q a disk'''
"""


def shows_bug():
    os.chmod(".", 0o777)
    pathlib.Path("test.toml").write_text(TEST)
    run_shell(f"""
        mkdir devices && mount -t tmpfs tmpfs devices && mknod -m 666 devices/fuse c 10 229 && mount --bind devices/fuse /dev/fuse
        touch flushline && mount --bind {BINARY} flushline
        mount -t tmpfs -o mode=755 tmpfs /run && mkdir -m 1777 /run/lock && mkdir -p /run/user/65534
        mount -t tmpfs -o mode=700,uid=65534 tmpfs /run/user/65534""")
    os.environ["XDG_RUNTIME_DIR"] = "/run/lock" if IS_CONTROL else "/run/user/65534"
    command = "setpriv --reuid nobody --regid nogroup --clear-groups ./flushline crash-test test.toml --output result"
    exit_code = subprocess.run(command.split()).returncode
    require(exit_code in (0, 1, 3), f"the exit code is {exit_code}")
    if exit_code == 1:
        print("false violation without root")
    return exit_code == 1


run_reproducer(shows_bug)
