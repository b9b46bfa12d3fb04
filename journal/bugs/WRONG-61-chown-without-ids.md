# WRONG-61: `chown(-1, -1)` kept setuid

- **Found by:** an independent tester of the mount, by a comparison with tmpfs.
- **Symptom:** The call kept setuid and setgid. It succeeded for a caller who may not clear them, and so did any chown by uid 0 without `CAP_FOWNER`.
- **Cause:** The kernel leaves those bits to the filesystem, and sends a setattr without changes.
- **Fix:** If the file has such a bit, the mount sends remove_capability with the new field `is_chown`. A setattr with the present owner or the new mode could have reverted another client's change.
- **Test:** `tests/reproducers/mount/chown-without-ids-keeps-setuid.py`.
- **Second fix:** The kernel sends the same request before a `fallocate` (WRONG-67), so the bits first stayed while the file was open for writing, or its release was queued. The mount now disables that call at its start (WRONG-71). The test is `chown-of-open-file-keeps-setuid.py`.
- **Cost:** One more read for such a call. No release has sent or stored remove_capability, so its encoding could change.
- **Remainder:** A mount whose process may not search the root cannot disable it. `mount-without-search-permission-keeps-setuid.py` is an expected failure.
