# Bug: HANG-74
# Seconds: 10
# Cores: 0.5
"""Without any fault, fsetxattr on a directory deadlocks with the mount for 5 s after a lookup of a moved directory below it.

The mount checks the moved dentry in the thread's next getattr. Here that holds the lock of a directory on the new path.
Expected (C20, S40): the call returns at once.
--control: another call of the thread precedes it.
"""

from fsetxattr_support import is_delayed_by_relocation
from reproducer import run_reproducer

run_reproducer(lambda: is_delayed_by_relocation(""))
