# LOSS-51: a deciding shard on copies aborted a committed transaction

**Found by** an independent tester of the fix of LOSS-46.

**Symptom.** A rename over three shards kept both names after the deciding shard had run on an older copy, and its
current disks were put back. Nobody had accepted a loss.

**Cause.** The copy retired an old decision, and with it stored the first participant's present bound, which covered
transactions that only the current disks had decided. It then answered a middle participant's vote with `Retired`.

**Fix.** As for LOSS-46, a shard with a failed check ignores every message of a transaction.

**Test.** `tests/reproducers/backup/restored-decider-answers-retired.py`.
