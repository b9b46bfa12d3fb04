# Bug: WRONG-61
# Expected failure: ^mode after the chown: 4755$
# Seconds: 5
# Cores: 0.5
"""If the mount's process may not search the root, `fchown(-1, -1)` keeps setuid while the file is open for writing.

Expected: mode 755, as on a local filesystem. --control: that process may search the root.
"""

import os
import stat

from mount_support import WITHOUT_OVERRIDES, Cluster
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster(replica_count=1, disk="file") as cluster:
        cluster.run_command("fs chown 1000:1000 /")
        cluster.run_command(f"fs chmod {755 if IS_CONTROL else 700} /")
        descriptor = os.open(f"{cluster.start_mount(wrapper=WITHOUT_OVERRIDES)}/s0/program", os.O_CREAT | os.O_WRONLY)
        os.fchmod(descriptor, 0o4755)
        os.fchown(descriptor, -1, -1)
        mode = stat.S_IMODE(os.fstat(descriptor).st_mode)
        print(f"mode after the chown: {mode:o}")
        return mode != 0o755


run_reproducer(main)
