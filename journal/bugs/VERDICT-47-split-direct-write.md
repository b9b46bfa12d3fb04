# VERDICT-47: a direct write on ext4 or XFS left a torn sector

**Found by** an independent tester of crash states.

**Symptom.** One `O_DIRECT` call of whole sectors, with many small iovecs or a buffer that is aligned to 512 bytes, left
a torn 4,096-byte sector, and `crash-test` failed the program.

**Cause.** A loop device has logical blocks of 512 bytes, so the block layer can split a write inside a sector. Since
the fix of [VERDICT-1](VERDICT-1-adjacent-writes.md), each of its commands counted as a call of its own.

**Fix.** In `crash-test`, a command of 64 KiB or more that ends inside a sector may be such a part. It is joined with a
command that continues it, only the states that both readings allow are checked, and the verdict is `inconclusive`.
Logical blocks of 4,096 bytes would prevent the split, but refuse the direct writes of 512 bytes that programs make
today. [VERDICT-52](VERDICT-52-parts-of-direct-write.md) and [VERDICT-53](VERDICT-53-loop-device-on-served-disk.md) have
what remains.

**Test.** `tests/reproducers/harness/direct-write-tears-sector-on-filesystem.py`.

**Cost.** Such programs get exit code 3, with advice to align their buffers. So can a test whose `mkfs_options` ask for
blocks below `atomic_write_bytes`.
