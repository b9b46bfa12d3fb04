# SECURITY-27: SECURITY-20 remained in user namespaces and with many groups

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** A lookup found a name that was added after the search was revoked: after `unshare -Ur` if the user had owned the directory until a chown or its group was unmapped, and with over 1,024 groups.
- **Cause:** The mount sent the lookup as root whenever the caller might have more rights than the service could be told.
- **Fix:** It first sends the caller's credentials, with at most 1,024 groups, the directory's among them. After a refusal it reads as root, and keeps that result only if the directory still has the permissions that the kernel has checked for this thread. Otherwise it answers `ESTALE`, and the kernel checks again. So the mount needs no `gid_map`. [SECURITY-29](SECURITY-29-lookup-check-misses-restored-permissions.md) restricts the read as root to mapped owners.
- **Test:** `tests/reproducers/mount/lookup-check-is-skipped-for-other-callers.py`.
- **Cost:** A lookup that needs a capability of a user namespace takes two more round trips. Such a caller can get `ESTALE` if the permissions change during both attempts, or during a call that the kernel does not repeat.
