# LOSS-46: a shard on copies let a peer retire a decision

**Found by** an independent tester of the core.

**Symptom.** A shard ran on an older copy and reported its rollback. After its current disks were put back, they
reported a false rollback, and after `accept-rollback` a committed rename had both names.

**Cause.** Only the check of the asking peer guarded `QueryResolved`. The copy resolved its prepare and reported that
with its own LSN, although another peer's check had failed. The deciding shard retired the decision, which the current
disks still needed.

**Fix.** A shard with a failed check ignores every message of a transaction. The first fix ignored only `QueryResolved`,
on the wrong assumption that the other messages name only entries from before the copy (LOSS-51, HANG-85).

**Test.** `tests/reproducers/backup/restored-shard-retires-decision.py`.

**Cost.** A peer's prepare that the copy has already decided stays in doubt until the operator has acted.
