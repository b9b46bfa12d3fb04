# Bug: LOSS-20
# Seconds: 5
# Cores: 1
"""`disk serve` truncates a user's file to 0 bytes, and reports a power loss that has not happened.

After a write that ends inside a sector, `power-off` opens MOUNTPOINT/disk by its path and truncates it. If the mount
has left that path, here by `mount --move`, the path names the user's own file below the mountpoint, which is the
base image.
With --control, the mount stays at its path.
"""

import json
import os
import subprocess

from harness_support import read_text, run_in_workspace
from reproducer import BINARY, IS_CONTROL, run_shell, wait_until


def shows_bug(workspace):
    run_shell("mkdir served moved; head -c 1M /dev/urandom > served/disk")
    workspace.mountpoints += [os.path.abspath("served"), os.path.abspath("moved")]
    process = workspace.start_process(
        [BINARY, "disk", "serve", "served", "--base", "served/disk", "--output", "output"], "serve.log"
    )
    assert wait_until(lambda: os.path.ismount("served") or process.poll() is not None, 10)
    if process.poll() == 2:
        return False
    mountpoint = "served" if IS_CONTROL else "moved"
    if not IS_CONTROL:
        run_shell("mount --move served moved")
    run_shell(f"echo hello | dd of={mountpoint}/disk conv=notrunc status=none")
    exit_code = subprocess.run(f"echo power-off strategy=lose-all > {mountpoint}/control", shell=True).returncode
    is_powered = json.loads(read_text(f"{mountpoint}/control"))["is_powered"]
    run_shell(f"umount {mountpoint}")
    size = os.path.getsize("served/disk")
    print(f"power-off: exit code {exit_code}, is_powered {is_powered}; the user's file has {size} of {1 << 20} bytes")
    return size != 1 << 20 or exit_code == 0 and is_powered


run_in_workspace(shows_bug)
