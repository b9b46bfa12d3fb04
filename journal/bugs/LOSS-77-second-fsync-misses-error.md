# LOSS-77: One descriptor consumed the writeback error of another

**Found.** An independent tester of file contents. The writer's `fsync` succeeded, and 32 MiB were gone after a remount.

**Cause.** All descriptors of a file share one descriptor of its object, for which Linux returns each error once.

**Fix.** The mount counts the failed syncs and flushes of each file, and each descriptor remembers the count that it has seen, as with Linux's `errseq_t`. The
syncs of a file run one at a time, so none succeeds before an earlier one has recorded its error. A writer's `close` gets the error too, and leaves it for
`fsync`.

**Test.** tests/reproducers/data/second-fsync-misses-write-error.py
