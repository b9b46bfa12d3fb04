# SECURITY-35: With `--no-acls`, a reader could truncate a file

**Found.** An independent tester of quotas and ACLs.

**Cause.** A truncation may cut the object before it asks the service, so it relied on the kernel's check. Without ACLs the kernel takes the mask for the
permissions of the group.

**Fix.** A truncation without a descriptor, unless it is root's, first opens the file for writing in the service, with the caller's credentials.

**Cost.** One read for each `truncate` and `O_TRUNC` of such a caller.

**Test.** tests/reproducers/features/no-acls-mount-lets-reader-truncate.py
