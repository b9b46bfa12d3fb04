# WRONG-3: an rmdir race made a live directory look empty

**Found.** An independent tester of the mount. It stayed so for as long as the kernel kept the inode.

**Cause.** After a successful rmdir, or a rename onto a directory, the kernel marks the inode that it looked up as dead. The
service removed whatever the name referred to by then.

**Fix.** `rmdir_expected` and `replace_expected` fail unless the name still refers to the directory of the calling thread's
lookup. If that directory has moved, the name was absent at some instant, so the rmdir gives `ENOENT`, and the rename makes the
kernel resolve its paths again. If it was deleted, marking it is right, and the plain operation follows. A new generation number
was rejected on paper: it turns the directory into a bad inode for every process in it.

**Test.** tests/reproducers/mount/rmdir-race-empties-live-directory.py, and `service_checks_the_operations_of_a_mount`.

**Cost.** Two new operations on the wire and in prepare records. A rename that loses this race twice gives `ESTALE`.
