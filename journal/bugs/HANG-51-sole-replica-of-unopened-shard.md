# HANG-51: the lost sole replica of an unopened shard blocked every command

**Found by** an independent tester of the operator's tools.

**Symptom.** With one replica, a machine that was lost during `add-shards` could be neither removed nor replaced.

**Cause.** A member is replaced through its shard's log, and this shard had no other member.

**Fix.** An unopened shard holds nothing, so a drain places it anew on another machine. Of two unopened placements, that
with newer addresses prevails. An open one still prevails over both.

**Test.** The reproducer `sole-replica-of-unopened-shard-blocks-removal.py`.
