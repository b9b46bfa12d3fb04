# WRONG-62: a failed rename makes the next `fstat` give `ENOENT`

- **Found by:** an independent tester of the mount, from the code.
- **Symptom:** A rename of a moved directory into its removed subdirectory gives `ESTALE`. The thread's next `fstat` of the subdirectory gives `ENOENT`, once.
- **Cause:** The kernel would refuse that rename with `EINVAL`, so the mount answers `ESTALE` and fails the repeated call's permission check with `ENOENT`. The move has already used up the kernel's only retry, so that failure hits a later call.
- **Fix:** Only the source of a rename is looked up directly after the permission check of another directory. If that one is removed and the source has moved, the lookup gives `ENOENT`, so the rename needs no retry. An unmoved source cannot get that answer, which would drop its dentry and unmount what is below it. For it, the failing permission check now counts only after that of the source's parent, and not after a failed lookup.
- **Test:** `tests/reproducers/mount/failed-rename-makes-fstat-fail.py`, which now also demands `ENOENT` from the rename.
- **Remainder:** By the code, that check can still outlive its rename if further races of WRONG-17 take the retry or end the repeated call. The thread must then walk the source's parent before it uses the removed directory. The kernel reports no end of a call, and no test has shown this.
- **Not reproduced:** A reviewer moved four combinations of the source's ancestors before the rename, and walked its parent in three ways afterwards. On five kinds of mount, no `fstat` gave `ENOENT`. No move was concurrent with the rename.
