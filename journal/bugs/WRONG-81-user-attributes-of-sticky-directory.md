# WRONG-81: any writer could change the `user.` attributes of a sticky directory

**Found** by a comparison with Linux, whose `xattr_permission` allows that only to the owner.

**Symptom.** Through the library or `fs`, any user could set `user.flushline.stripes` on a directory such as `/tmp`, or fill its 16 KiB.
On a mount the kernel refused that.

**Fix.** setxattr and removexattr fail with `EPERM` before they check the write permission. Loads record `SessionEstablished`, and the
checker's model applies the rule only then, so that the histories of earlier releases keep their verdicts.

**Test.** `only_the_owner_changes_the_user_attributes_of_a_sticky_directory` in tests/fs.rs.
