# LOSS-72: The undo of a refused extension erased a synced write

**Found.** An independent tester of quotas and ACLs. Another mount's `fsync` and `close` had succeeded, and its bytes were gone.

**Cause.** A truncation extended the object first, and cut it again after `EDQUOT`. A write inside the extension leaves the length unchanged, so the undo could
not notice it.

**Fix.** An extension asks the service first, and nothing is ever undone. [The design](../object-length.md) has the order of each case.

**Test.** tests/reproducers/features/refused-truncation-deletes-synced-write.py
