# Bug: HANG-107
# Seconds: 8
# Cores: 0.5
"""A process waits in `flock` while the file's shard is paused, and gets a signal that it handles, as `flock -w` does.

Expected: the call fails with `EINTR` during the outage, and the lock that the shard grants afterwards is released
again. With --control the call waits for a holder on another mount instead.
"""

import ctypes
import errno
import fcntl
import os
import signal

from data_helpers import start_data_mounts, write_file
from mount_support import LIBC, try_call
from reproducer import IS_CONTROL, run_reproducer, wait_until


def main():
    with start_data_mounts(options="--timeout 15") as (cluster, mounts):
        write_file(f"{mounts[0]}/s0/file", b"")
        waiter, other = (os.open(f"{mount}/s0/file", os.O_RDWR) for mount in mounts)
        # The waiter then has a handle, so its next request is the lock itself.
        fcntl.flock(waiter, fcntl.LOCK_EX)
        fcntl.flock(waiter, fcntl.LOCK_UN)
        fcntl.flock(other, fcntl.LOCK_EX) if IS_CONTROL else cluster.inject_fault("pause", 0)
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.alarm(1)
        # Python would repeat the call.
        assert LIBC.flock(waiter, fcntl.LOCK_EX) == -1
        result = errno.errorcode[ctypes.get_errno()]
        fcntl.flock(other, fcntl.LOCK_UN) if IS_CONTROL else cluster.inject_fault("resume", 0)
        # It follows the interrupted request.
        os.fchmod(waiter, 0o600)
        is_free = wait_until(lambda: try_call(fcntl.flock, other, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, 20)
        print(f"the call gave {result}; another mount gets the lock: {is_free}")
        return result != "EINTR" or not is_free


run_reproducer(main)
