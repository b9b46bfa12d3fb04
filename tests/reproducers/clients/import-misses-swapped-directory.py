# Bug: LOSS-36
# Race: the exchange must come before the import has listed every subdirectory
# Seconds: 15
# Cores: 1
"""The import of a live tree misses renamed files, and exits with 0, if a listed directory is exchanged for another.

During the import, `current` is renamed to `previous` and a staged tree takes its name. The subdirectories that were not
listed yet are then read from the staged tree, whose ctimes are old. Its names of mode-700 directories end up below the
modes 755 of the previous ones. Expected (O35): all files or exit code 5, and no name of the staged tree.
--control: nothing takes the name `current`.
"""

import contextlib
import glob
import os
import signal
import subprocess
import time

from clients_support import Cluster
from reproducer import IS_CONTROL, require, run_reproducer, wait_until

DIRECTORY_COUNT, FILE_COUNT = 1500, 10


def create_tree(root, prefix, mode):
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{root}/run{index}", mode)
        for number in range(FILE_COUNT):
            os.mknod(f"{root}/run{index}/{prefix}{number}")


def is_reading_run(pid):
    for path in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            if "/current/run" in os.readlink(path):
                return True
    return False


def main():
    with Cluster(disk="file") as cluster:
        source, staged = f"{cluster.directory}/source", f"{cluster.directory}/staged"
        create_tree(f"{source}/current", "public", 0o755)
        create_tree(staged, "private", 0o700)
        time.sleep(0.1)
        process = cluster.start_command(
            f"import {source} /tree", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        )
        require(wait_until(lambda: is_reading_run(process.pid), 10, 0), "the import opened no subdirectory")
        process.send_signal(signal.SIGSTOP)
        os.rename(f"{source}/current", f"{source}/previous")
        if not IS_CONTROL:
            os.rename(staged, f"{source}/current")
        process.send_signal(signal.SIGCONT)
        omission_count = process.communicate()[1].count("omitted ")
        records = cluster.export_records("/tree")
        missing_count = DIRECTORY_COUNT * FILE_COUNT - sum("public" in record["path"] for record in records)
        modes = {record["path"]: record["mode"] for record in records}
        exposed_count = sum("private" in path and modes[os.path.dirname(path)] == "755" for path in modes)
        print(
            f"exit code {process.returncode}, {omission_count} omissions; {missing_count} files are missing, "
            f"and {exposed_count} private names are in directories of mode 755"
        )
        return exposed_count > 0 or process.returncode not in ((5,) if missing_count else (0, 5))


run_reproducer(main)
