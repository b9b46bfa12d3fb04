# HANG-95: `rmdir` of a moved directory waited for its own lock

- **Found by:** an independent tester of the fix of WRONG-72, which caused it.
- **Symptom:** After another client had moved 20 directories to a new parent, the mount's `rmdir` of one, or its rename within that parent, took 3 to 5 s and blocked creates there. It also waited for an unrelated stalled rename.
- **Cause:** The kernel accepted the lookup and then checked the parent's permissions under the parent's lock. The mount took that getattr for the start of a repeated walk, and tried to move the siblings, which needs the same lock.
- **Fix:** If the first getattr after such a lookup is that of the lookup's parent, the caller may hold its lock. The mount then lists only the moved directory and its descendants, as before the fix of WRONG-72.
- **Test:** `tests/reproducers/mount/rmdir-of-moved-directory-waits-for-own-lock.py`.
- **Cost:** A repeated walk that starts in the new parent has no protection from a second moved directory outside the first one (WRONG-17).
- **Open:** A call that ends after such a lookup, as a `mkdir` with `EEXIST` does, makes the thread's next one count as a repeated walk. `call-after-eexist-waits-for-stalled-rename.py` is an expected failure.
