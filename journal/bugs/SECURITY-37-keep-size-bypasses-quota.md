# SECURITY-37: `fallocate --keep-size` bypassed the byte quota

**Found.** An independent tester of quotas and ACLs. A user with a limit of 1 MiB reserved 256 MiB.

**Cause.** A quota counts sizes, and that call changes none.

**Fix.** An allocation beyond the end that keeps the size fails with `EOPNOTSUPP` if a quota limits the bytes of the file's owner, group or project. Programs
treat that as a filesystem without preallocation. Any other extending `fallocate` raises the size in the service first, so a quota refuses it before it has an
effect.

**Cost.** An extending `fallocate` waits for a saved mutation, and one that keeps the size reads three quotas from shard 0.

**Test.** tests/reproducers/features/fallocate-bypasses-byte-quota.py
