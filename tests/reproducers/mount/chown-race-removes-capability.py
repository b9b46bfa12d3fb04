# Bug: SECURITY-11
# Seconds: 15
# Cores: 1
"""A user's chown fails with EPERM but removes `security.capability`, if root takes the file during the call.

In each round a batch session gives the file and a capability to user 1000, and takes the file back during its chown.
Expected: the capability is gone if and only if the chown succeeded.
--control: root takes the file after the call.
"""

import collections
import os
import struct
import time
from concurrent.futures import ProcessPoolExecutor

from mount_support import Cluster, set_user, try_call
from reproducer import IS_CONTROL, require, run_reproducer

XATTR_NAME, CAPABILITY = "security.capability", struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)
ROUND_COUNT, DELAY_STEP_COUNT = 300, 30


def change_group(path):
    return try_call(os.chown, path, -1, 1000)


def main():
    with Cluster(replica_count=1) as cluster, ProcessPoolExecutor(1, initializer=set_user, initargs=[1000]) as user:
        path, execute_request = f"{cluster.start_mount()}/s0/file", cluster.start_batch()
        os.mknod(path, 0o644)
        outcomes, duration_s = collections.Counter(), 0.0
        for index in range(ROUND_COUNT):
            os.chown(path, 1000, 1000)
            os.setxattr(path, XATTR_NAME, CAPABILITY)
            start, call = time.monotonic(), user.submit(change_group, path)
            step = index % DELAY_STEP_COUNT
            if step == 0 or IS_CONTROL:
                call.result()
                duration_s = time.monotonic() - start
            else:
                time.sleep(duration_s * step / DELAY_STEP_COUNT)
            assert execute_request("setattr", path="/s0/file", uid=0)["ok"]
            outcomes[call.result(), XATTR_NAME in os.listxattr(path)] += 1
        print(f"counts of (error, has the capability): {dict(outcomes)}")
        require(IS_CONTROL or any(error for error, _ in outcomes), "no chown was refused")
        return not set(outcomes) <= {(None, False), ("EPERM", True)}


run_reproducer(main)
