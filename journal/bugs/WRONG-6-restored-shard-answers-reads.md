# WRONG-6: a restored shard answered reads before its check

**Found.** An independent tester of the store. `stat` of a saved file gave `ENOENT` just after its shard had started on an older
copy.

**Cause.** That of [LOSS-28](LOSS-28-restored-shard-serves-before-check.md), which also has the fix, its cost and its limit.

**Test.** That of LOSS-28, and tests/reproducers/store/restored-shard-serves-before-check.py.
