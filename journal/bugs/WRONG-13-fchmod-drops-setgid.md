# WRONG-13: `fchmod` dropped setgid

**Found.** An independent tester of the mount. After another client's chgrp, `fchmod` to 2775 stored 0775.

**Cause.** `setattr_prepare` removes the bit if the caller is not in the kernel's copy of the group. No request precedes that,
and the request that follows does not show it.

**Fix.** If the caller is in the present group but not in the kernel's, the mount refreshes the kernel's copy and answers
`ESTALE`. The kernel repeats a `chmod` by itself.

**Test.** tests/reproducers/mount/fchmod-drops-setgid-after-remote-chgrp.py.

**Cost.** In that state, one `fchmod` fails even if it did not ask for setgid. A chmod by a caller outside the file's group
takes one more read.
