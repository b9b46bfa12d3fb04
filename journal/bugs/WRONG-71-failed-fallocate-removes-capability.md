# WRONG-71: a refused `fallocate` removed a file's capability

- **Found by:** an independent tester of the fixes to the mount and to imports.
- **Symptom:** A mount's first `fallocate` or `copy_file_range` failed with `EOPNOTSUPP`, but removed `security.capability`.
- **Cause:** The kernel removes a file's privileges before it sends either request, until one has got `ENOSYS`. Those steps look like a `removexattr` and a `chown(-1, -1)`.
- **Fix:** Before its first reply with the root's attributes, the mount makes both calls on a file that only its own threads see. The kernel then refuses them by itself. If the mount's process cannot search the root, the fix of WRONG-67 applies instead, and this bug and the remainder of WRONG-61 stay.
- **Test:** `tests/reproducers/mount/failed-fallocate-removes-file-capability.py`.
- **Cost:** The first call on a mount waits for about ten local requests.
- **Open:** `fallocate-removes-capability-below-closed-root.py` is the expected failure for such a mount.
  A tester saw the remainder of WRONG-61 also on a mount that was read-only at its first call, or had an `RLIMIT_FSIZE` of 0.
