# SECURITY-25: any user got SECURITY-20 back in a user namespace

**Found by** an independent tester of the fixes to the mount and to imports.

**Symptom.** After `unshare(CLONE_NEWUSER)`, a lookup again found a name that was added after a chmod had revoked the
search.

**Cause.** The mount took the capabilities of the new namespace for an override of all permissions.

**Fix.** They count only if the namespace maps the inode's owner.

**Test.** `tests/reproducers/mount/user-namespace-skips-lookup-check.py`.
