# Bug: WRONG-24
# Seconds: 5
# Cores: 0.5
"""A user with `CAP_SETFCAP` cannot truncate a foreign, read-only file with capabilities through a writable descriptor.

Expected, as on a local filesystem: the descriptor permits it. With --control the user lacks `CAP_SETFCAP`.
"""

import os
import struct
import subprocess

from mount_support import Cluster
from reproducer import IS_CONTROL, run_reproducer

VFS_CAP_REVISION_2, CAP_NET_RAW = 0x02000000, 13


def truncate_file(path):
    options = "" if IS_CONTROL else "--inh-caps +setfcap --ambient-caps +setfcap"
    command = f"setpriv --reuid 1000 --regid 1000 --clear-groups {options} perl -e".split()
    with open(path, "w") as file:
        os.setxattr(path, "security.capability", struct.pack("<5I", VFS_CAP_REVISION_2, 1 << CAP_NET_RAW, 0, 0, 0))
        return subprocess.run([*command, "exit !truncate(STDOUT, 5)"], stdout=file).returncode


def main():
    with Cluster() as cluster:
        exit_codes = [truncate_file(f"{path}/file") for path in (cluster.directory, f"{cluster.start_mount()}/s0")]
        print("exit codes of the local and the mounted file:", exit_codes)
        assert exit_codes[0] == 0
        return exit_codes[1]


run_reproducer(main)
