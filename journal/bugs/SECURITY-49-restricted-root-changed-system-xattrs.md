# SECURITY-49: uid 0 without capabilities changed the project, layout and ACL of another user's file

- **Found by:** an independent tester of the mount and the clients.
- **Symptom:** Such a process got `EPERM` from `chmod`, but took a file out of its project, and set an ACL through a descriptor from before a `chown`.
- **Cause:** Linux leaves names in `system.` to the filesystem, and checks an ACL against the owner that it last saw. The service takes uid 0 for root.
- **Fix:** The mount checks these changes like a `chmod`. An ACL needs the ownership or `CAP_FOWNER`. A layout or a project needs that capability in the mount's user namespace.
- **Cost:** Root's change of such an attribute reads its status in `/proc`.
- **Test:** `mount/root-without-capabilities-changes-system-xattrs.py`.
