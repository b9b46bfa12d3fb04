# Bug: WRONG-13
# Seconds: 5
# Cores: 1
"""fchmod succeeds but stores a mode without setgid, because it misses another client's completed chgrp.

User 1000, a member of group 2000, has its own directory open, whose group is 0. Another client changes the group to
2000. The user then calls fchmod with 02775. Expected: mode 2775. With the bug: success, and mode 0775. No calls
overlap.
--control: the chgrp precedes the open.
"""

import os

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, run_reproducer


def main():
    with Cluster() as cluster:
        first_mount, second_mount = cluster.start_mount(), cluster.start_mount()
        remote = f"{second_mount}/s0/project"
        os.mkdir(remote)
        os.chown(remote, 1000, 2000 if IS_CONTROL else 0)
        descriptor = os.open(f"{first_mount}/s0/project", os.O_RDONLY)
        os.chown(remote, -1, 2000)

        def set_mode():
            set_user(1000, [2000])
            return int(try_call(os.fchmod, descriptor, 0o2775) is not None)

        is_refused = cluster.wait_for_child(cluster.start_child(set_mode))
        mode = os.stat(remote).st_mode & 0o7777
        print(f"fchmod 2775 {'was refused' if is_refused else 'succeeded'}; the stored mode is {mode:04o}")
        return int(not is_refused and mode != 0o2775)


run_reproducer(main)
