# WRONG-29: a failed `open` had created its file

**Found.** An independent tester of the clients. `open(O_CREAT | O_EXCL)` gave `EAGAIN` during an outage, and the file existed.

**Cause.** Two requests follow the create within that call: the open of the handle, and the kernel's permission check. The mount
passed on the failure of either.

**Fix.** The call succeeds. The mount repeats a failed open in the background until the descriptor is closed, and answers a
failed permission check from the create. With `--cache-timeout`, or for an unknown thread, that getattr may belong to a later
call, so it gives `ETIMEDOUT`, which means an unknown outcome.

**Test.** tests/reproducers/mount/failed-create-leaves-file.py.

**Cost.** If the file is unlinked before the repeated open, it lives on only as a deleted inode of this mount (WRONG-8).
