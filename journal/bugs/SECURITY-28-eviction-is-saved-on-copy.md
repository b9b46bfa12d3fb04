# SECURITY-28: an eviction is saved only on a copy

**Found by** an independent tester of the store.

**Symptom.** `cluster evict` succeeded while a shard reported a rollback. With its current disks back, the evicted client mutated it.

**Cause.** Administrative requests took a leader with a failed check for one that serves.

**Fix.** That leader refuses evictions, their listing for a new shard, and the corrections of `fsck --repair`.

**Test.** `tests/reproducers/store/eviction-is-saved-on-copy.py`.
