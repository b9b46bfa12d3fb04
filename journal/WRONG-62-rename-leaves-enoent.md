# WRONG-62: a failed rename makes the next `fstat` give `ENOENT`

- **Found by:** an independent tester of the mount, from the code.
- **Symptom:** A rename of a moved directory into its removed subdirectory gives `ESTALE`. The thread's next `fstat` of the subdirectory gives `ENOENT`, once.
- **Cause:** The kernel would refuse that rename with `EINVAL`, so the mount answers `ESTALE` and fails the repeated call's permission check with `ENOENT`. The move has already used up the kernel's only retry, so that failure hits a later call.
- **Fix:** None yet. The kernel reports neither the end of a call nor whether it is a repetition, and a lookup cannot fail with `ENOENT`, which the kernel takes for a free name. A timeout would only narrow the bug.
- **Test:** `tests/reproducers/mount/failed-rename-makes-fstat-fail.py`, an expected failure.
