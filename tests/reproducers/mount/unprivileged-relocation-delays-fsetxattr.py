# Bug: HANG-74
# Expected failure: ^fsetxattr took
# Seconds: 10
# Cores: 0.5
"""Without CAP_DAC_READ_SEARCH, the mount deadlocks with fsetxattr on a directory for 5 s after a lookup of a moved child.

The mount checks the moved dentry in the thread's next getattr. Here that holds the lock of a directory on the new path.
Expected (C20, S40): the call returns at once.
--control: another call of the thread precedes it.
"""

from fsetxattr_support import is_delayed_by_relocation
from mount_support import WITHOUT_HANDLES
from reproducer import run_reproducer

run_reproducer(lambda: is_delayed_by_relocation(WITHOUT_HANDLES))
