# Bug: WRONG-24
# Expected failure: ^security.capability after the refused chown: ENODATA$
# Seconds: 5
# Cores: 0.5
"""A writer with `CAP_SETFCAP` gets `EPERM` from `chown(-1, -1)` of a foreign setuid file, which loses its capabilities.

Expected: the refused call has no effect. With --control the user lacks `CAP_SETFCAP`.
"""

import errno
import os
import struct
import subprocess

from mount_support import Cluster, try_call
from reproducer import IS_CONTROL, run_reproducer

VFS_CAP_REVISION_2, CAP_NET_RAW = 0x02000000, 13
CAPABILITY = struct.pack("<5I", VFS_CAP_REVISION_2, 1 << CAP_NET_RAW, 0, 0, 0)


def main():
    with Cluster(replica_count=1) as cluster:
        path = f"{cluster.start_mount()}/s0/file"
        os.mknod(path)
        os.chmod(path, 0o4777)
        os.setxattr(path, "security.capability", CAPABILITY)
        options = "" if IS_CONTROL else "--inh-caps +setfcap --ambient-caps +setfcap"
        command = f"setpriv --reuid 1000 --regid 1000 --clear-groups {options} perl -e".split()
        with open(path) as file:
            exit_code = subprocess.run([*command, "exit(chown(-1, -1, *STDIN) ? 0 : $!)"], stdin=file).returncode
        assert exit_code == errno.EPERM, exit_code
        capability = try_call(os.getxattr, path, "security.capability")
        print(f"security.capability after the refused chown: {capability}")
        return capability != CAPABILITY


run_reproducer(main)
