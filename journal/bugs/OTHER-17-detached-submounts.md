# OTHER-17: another client's rename detaches submounts

**Found.** An independent tester of the clients. A tmpfs below a renamed directory was gone after a lookup of the old name.

**Cause.** `fuse_dentry_revalidate` (fs/fuse/dir.c) reports a dentry as invalid for every reply but the same inode, `ENOMEM` and
`EINTR`. The kernel then calls `d_invalidate`, which detaches all mounts below it, in every mount namespace, even if the dentry
has been moved meanwhile.

**Fix.** None. The right reply, `ENOENT`, causes the detachment, and confirming the old name is a wrong success. The mount could
move the dentry and fail the lookup with `ENOMEM` or `EINTR`. It cannot see the mounts of other namespaces, so it would have to
do that after every rename of a directory, which breaks plain programs. So would `ESTALE`, if a kernel kept the dentry for it: a `mkdir`
of the old name is not retried.

**Test.** tests/reproducers/mount/remote-rename-detaches-submount.py is an expected failure.
