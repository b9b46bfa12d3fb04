# WRONG-34: `mkdir` below a moved directory gave `ESTALE`

**Found.** An independent tester of the mount, as a regression of the placeholders of WRONG-17. In a bind mount whose original
was unmounted, the call failed each time and could detach a submount. With `--cache-timeout`, two moved directories failed it once.

**Cause.** A placeholder keeps the kernel from moving the dentry, and uses up its only retry. The mount cannot move the dentry
without its mountpoint, and with caching it does not see the second directory in time.

**Fix.** There are no placeholders any more (WRONG-40, OTHER-30). A lookup that needs a move waits instead until the pending
mutations that hold the rename lock or the old parent's lock have ended. That works with caching and without the mountpoint too.

A rename takes its lock before it sends its request. So a thread that has renamed pauses before its next walk while such a lookup is
pending, and the lookup waits up to 100 ms for one that has already begun. Beside two loops of renames, that reduced `ESTALE` from 34
of 50 `mkdir` calls of a moved name to 1.

**Open.** The mount cannot foresee a thread's first rename. With a new thread for each, 39 of 50 calls gave `ESTALE`.
The lookup of such a call looks like that of an `O_PATH` open, which must not get a
placeholder. tests/reproducers/mount/mkdir-of-moved-name-races-with-renames.py is an expected failure, as is
mkdir-of-moved-name-fails-during-outage.py for a rename that waits for a stopped shard.

**Test.** tests/reproducers/mount/mkdir-below-moved-directory-gives-estale.py, mkdir-in-bind-mount-detaches-submount.py, and
the two `mkdir_finds_…` tests in tests/mount/moved_directories.rs.

**Cost.** That lookup holds the new parent's lock while it waits, so it gives up after 1 to 5 s (HANG-70), and `mkdir` then gives
`ESTALE`. A rename can pause for 250 ms.
