# VERDICT-54: short direct writes after a long one are inconclusive

**Found by** an independent tester of the fix of [VERDICT-52](VERDICT-52-parts-of-direct-write.md).

**Symptom.** `crash-test` on ext4 exits with 3 for an aligned direct write of 64 KiB that two adjacent ones of 512 bytes
follow, although none is split.

**Cause.** That fix takes a short command after a long one for a part of the same write. The loop device's requests are
equal in both cases.

**Fix.** None; **the bug is open**. Undoing that fix would bring back a false `violation`, which is worse than
`inconclusive`.

**Test.** The expected failure `tests/reproducers/harness/short-direct-appends-are-inconclusive.py`.
