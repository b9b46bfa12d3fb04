# Bug: OTHER-5
# Seconds: 5
# Cores: 1
"""`replay --image DEVICE` exits with 0, writes nothing to the block device, and replaces its node with a regular file.

The device is a private node of a loop device. Writing the image to it, or a refusal, would be right. With --control,
the target is a new file.
"""

import os
import pathlib
import stat
import subprocess

from harness_support import run_flushline, run_in_workspace
from reproducer import IS_CONTROL, run_shell


def shows_bug(workspace):
    pathlib.Path("test.toml").write_text(
        """filesystem = "raw"\nsize_mib = 1\nsetup = "echo old > disk"\nworkload = "echo new > disk"\ncheck = "grep -q new disk"\n"""
    )
    assert run_flushline("crash-test", "test.toml", "--output", "output").returncode == 1
    run_shell("truncate -s 1M backing")
    device = subprocess.check_output(["losetup", "--find", "--show", "backing"], text=True).strip()
    try:
        workspace.mount_tmpfs("nodes", 8)
        if not IS_CONTROL:
            os.mknod("nodes/target", stat.S_IFBLK | 0o600, os.stat(device).st_rdev)
        result = run_flushline("replay", "output", "--crash", 1, "--image", "nodes/target")
        is_device = stat.S_ISBLK(os.stat("nodes/target").st_mode)
        has_image = pathlib.Path("nodes/target" if IS_CONTROL else device).read_bytes().startswith(b"old")
        print(f"exit code {result.returncode}, is_device {is_device}, has_image {has_image}")
        return is_device == IS_CONTROL or result.returncode == 0 and not has_image
    finally:
        subprocess.run(["losetup", "--detach", device])


run_in_workspace(shows_bug)
