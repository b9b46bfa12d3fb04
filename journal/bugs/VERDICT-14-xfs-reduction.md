# VERDICT-14: on XFS, `crash-test` blamed unrelated writes

**Found.** An independent tester of the harness. With several jobs, a failure with one cause was reported with up to 12 lost
writes.

**Cause.** All states of a disk have one UUID, and XFS mounts a UUID only once, so parallel checks failed to mount. The reduction
could not confirm such a failure, and then skipped all remaining candidates of that size.

**Fix.** XFS is mounted with `nouuid`, and the reduction continues with the next candidate after a failure that does not recur.

**Test.** tests/reproducers/harness/crash-test-on-xfs-blames-unrelated-writes.py.
