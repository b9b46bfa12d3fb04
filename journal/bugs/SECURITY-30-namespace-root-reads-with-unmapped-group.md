# SECURITY-30: root of a user namespace read an inode with an unmapped group

- **Found by:** an independent tester of the fix of SECURITY-29.
- **Symptom:** If the namespace mapped the owner but not the group, its root read an extended attribute that existed only under mode 600, and found a name that existed only under mode 700.
- **Cause:** After the service's refusal, the mount read as root if the owner was mapped. Linux applies the capability only if the group is mapped too.
- **Fix:** The mount also reads the caller's `gid_map`, and requires both mappings before and after the read.
- **Test:** `tests/reproducers/mount/namespace-root-reads-with-unmapped-group.py`.
- **Remainder:** SECURITY-29, for a `chown` that is reverted between those two checks.
- **Cost:** Two more reads in `/proc` for a lookup or `getxattr` by a caller that has a capability to override permissions and a uid other than 0.
