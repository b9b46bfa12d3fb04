# WRONG-40: `mkdir` gave `ESTALE` below two moved directories

**Found.** An independent tester of the mount, without a race. The second directory was reached through a symlink or `..`.

**Cause.** The placeholder of the first directory used up the kernel's retry, and the second got another.

**Fix.** The placeholders are removed (WRONG-34).

**Test.** tests/reproducers/mount/mkdir-through-symlink-to-moved-directory-gives-estale.py.
