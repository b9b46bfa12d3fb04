# WRONG-91: An unlock succeeded although the writeback of a mapping had failed

**Found.** An independent tester of file contents. The next holder saw none of the writes.

**Cause.** The notification that starts the writeback returns no result, and the mount kept no error of such a write. It also accepted a partial one, whose byte
count the kernel ignores.

**Fix.** A writeback writes all its bytes or fails, and each lock owner gets that error from its next unlock.

**Test.** tests/reproducers/data/unlock-hides-failed-writeback.py
