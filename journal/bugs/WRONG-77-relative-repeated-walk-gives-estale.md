# WRONG-77: a repeated walk of a relative path gives `ESTALE` (open)

- **Found by:** an independent tester of the fix of HANG-95, which caused it.
- **Symptom:** A `stat` of a relative path that starts in the new parent of two moved directories gives `ESTALE` behind two stalled renames, although no directory moves during the call. The call has no effect and can be repeated.
- **Cause:** The first request of that repeated walk equals the permission check of an `rmdir` or a rename, which holds the lock that a move needs. So the mount does not relocate the other children of that parent.
- **Attempts:** The fix of WRONG-72 relocated them, and made every such `rmdir` or rename on a healthy cluster wait 3 s for its own lock (HANG-95), which is worse. No other change was tried in code: the request does not tell the two calls apart.
- **Test:** `tests/reproducers/mount/relative-repeated-walk-gives-estale.py` is an expected failure.
