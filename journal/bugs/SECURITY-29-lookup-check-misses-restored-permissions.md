# SECURITY-29: the check of a lookup missed permissions that were restored

- **Found by:** an independent tester of the fix of SECURITY-27, which caused it.
- **Symptom:** After `unshare -Ur`, or with over 1,024 groups, a user read an extended attribute that existed only while root's file had mode 600, and found a name that existed only while root's directory had mode 700.
- **Cause:** After the service's refusal, the mount read as root, and kept that result if the permissions afterwards equalled those that the kernel had checked, or if the inode was deleted. That misses a reverted change.
- **Fix:** The mount reads as root only if the caller's user namespace maps the owner both before and after that read, so that its capability may override every mode. In every other case it repeats the read with the caller's credentials, which then include the inode's current group if the caller is in it.
- **Test:** `tests/reproducers/mount/lookup-check-misses-restored-permissions.py`.
- **Remainder:** A read that needs the capability misses a `chown` to an unmapped owner and back between those two checks. Excluding it needs the permissions in the reply to the read. `lookup-check-misses-restored-owner.py` is an expected failure.
- **Cost:** A lookup that needs a capability of a user namespace takes one more round trip.
