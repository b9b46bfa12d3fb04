"""An ext4 filesystem on the file `image`, mounted at `volume`, which a script can roll back as a whole."""

import subprocess

from reproducer import require, run_shell, wait_until

MOUNT_COMMAND = "mount -o loop image volume"


def create_volume(size):
    run_shell(f"truncate -s {size} image; mkfs.ext4 -q image; mkdir volume; {MOUNT_COMMAND}")


def remount_volume(cluster, command):
    """Stops `cluster`, and runs the shell `command` while the filesystem is unmounted."""
    cluster.run_command("cluster down")
    require(wait_until(lambda: subprocess.run(["umount", "volume"]).returncode == 0, 20, 0.1), "the volume is busy")
    run_shell(f"{command}; {MOUNT_COMMAND}")
